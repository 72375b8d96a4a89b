# The correct twin of loop_same_sku_twice_bug.yaml.
# expect stock.reserve/recoverability: proven
topics:
  orders: {fields: {order_id: string, lines: {list_of: {line_id: string, sku: string}, key: line_id}}, identity: [order_id]}
services:
  inventory:
    tables:
      items: {key: [sku], columns: {free: int}, initial: present}
      inbox: {key: [order_id, sku, line_id], bookkeeping: true, initial: absent}
    operations:
      take:
        request: {fields: {order_id: string, sku: string, line_id: string}, identity: [order_id, sku, line_id]}
        steps:
        - transaction:
          - {insert: inbox, key: [input.order_id, input.sku, input.line_id], on_conflict: ignore, as: is_new}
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
          - {call: inventory.take, values: {order_id: input.order_id, sku: line.sku, line_id: line.line_id}}
runtime:
  operations:
    inventory.take: {routing: round_robin}
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
