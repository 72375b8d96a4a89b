# Two lines of one order have the same item, and the callee's identity has only order and item.
# expect stock.reserve/recoverability: not_proven
topics:
  orders: {fields: {order_id: string, lines: {list_of: {line_id: string, sku: string}, key: line_id}}, identity: [order_id]}
services:
  inventory:
    tables:
      items: {key: [sku], columns: {free: int}, initial: present}
      inbox: {key: [order_id, sku], bookkeeping: true, initial: absent}
    operations:
      take:
        request: {fields: {order_id: string, sku: string}, identity: [order_id, sku]}
        steps:
        - transaction:
          - {insert: inbox, key: [input.order_id, input.sku], on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: items, key: input.sku, set: {free: row.free - 1}}
  stock:
    operations:
      reserve:
        subscribe: orders
        steps:
        - for_each: input.lines
          as: line
          steps:
          - {call: inventory.take, values: {order_id: input.order_id, sku: line.sku}}
runtime:
  operations:
    inventory.take: {routing: round_robin}
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
