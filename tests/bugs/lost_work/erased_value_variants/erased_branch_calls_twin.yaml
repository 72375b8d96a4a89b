# Control: each branch has its own call.
# expect shop.cancel/recoverability: disproven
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
        - update: orders
          key: input.order_id
          set: {status: cancelled}
        - if: order.status == packed
          then:
          - call: psp
            key: input.order_id
            values: {amount: input.amount - 5}
          else:
          - call: psp
            key: input.order_id
            values: {amount: input.amount}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
