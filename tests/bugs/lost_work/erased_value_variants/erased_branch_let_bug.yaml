# The fee depends on a status that the first attempt has overwritten.
# expect shop.cancel/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [new, packed, cancelled]
        initial: present
    operations:
      cancel:
        request:
          fields: {order_id: string, amount: int}
          identity: order_id
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: order.status == packed
          then:
          - let: {refund: input.amount - 5}
          else:
          - let: {refund: input.amount}
        - update: orders
          key: input.order_id
          set: {status: cancelled}
        - call: psp
          key: input.order_id
          values: {amount: refund}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
