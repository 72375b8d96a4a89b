# The hold is deleted before its sum is refunded.
# expect shop.release/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      holds:
        key: [order_id, kind]
        columns: {amount: int}
        initial: any
    operations:
      release:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {read: holds, prefix: input.order_id, sum: row.amount, as: total}
        - delete: holds
          key: [input.order_id, '''deposit''']
        - call: psp
          key: input.order_id
          values: {amount: total.sum}
runtime:
  operations:
    shop.release: {routing: round_robin}
