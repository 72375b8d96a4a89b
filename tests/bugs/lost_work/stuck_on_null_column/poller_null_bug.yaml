# A poller computes with an `optional` column of its row.
# expect shop.bill/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int, discount: {optional: int}, is_billed: bool}}
    operations:
      bill:
        poll: {table: orders, where: not row.is_billed}
        steps:
          - {call: psp, key: input.order_id, values: {amount: input.total - input.discount}}
          - {update: orders, key: input.order_id, set: {is_billed: true}}
