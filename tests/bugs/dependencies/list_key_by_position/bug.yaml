# Two lines of one order can have one sku, so the second reservation is lost. The topic promises
# distinct skus.
# expect stock.reserve/recoverability: not_proven
# expected failure: The `key` of a sent list is compared by position, not by name
topics:
  orders:
    fields:
      order_id: string
      lines: {list_of: {count: int, sku: string}, key: sku}
    identity: order_id
externals:
  warehouse: {idempotency: by_key}
services:
  checkout:
    operations:
      place:
        request:
          fields:
            order_id: string
            lines: {list_of: {count: int, line_id: string, sku: string}, key: line_id}
          identity: order_id
        steps:
          - {publish: orders, values: {order_id: input.order_id, lines: input.lines}}
  stock:
    operations:
      reserve:
        subscribe: orders
        steps:
          - for_each: input.lines
            as: line
            steps:
              - {call: warehouse, key: [input.order_id, line.sku], values: {count: line.count}, required: true}
runtime:
  operations:
    stock.reserve: {delivery: at_least_once}
