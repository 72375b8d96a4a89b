# Each failed line of an order refunds the whole total.
# expect orders.place/idempotency: not_proven
externals:
  wms: {idempotency: by_key, outcomes: [ok, none], failed_outcomes: [none]}
  psp: {idempotency: by_key}
topics:
  lines: {fields: {order_id: string, line_id: string, total: int}, identity: [order_id, line_id]}
  failed: {fields: {order_id: string, line_id: string, total: int}, identity: [order_id, line_id]}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string, total: int, lines: {list_of: unique}}, identity: [order_id]}
        steps:
        - for_each: input.lines
          as: line
          steps:
          - {publish: lines, values: {order_id: input.order_id, line_id: line, total: input.total}}
  stock:
    operations:
      reserve:
        subscribe: lines
        steps:
        - {call: wms, key: [input.order_id, input.line_id], as: result}
        - {if: result.outcome == none, then: [{publish: failed, values: {order_id: input.order_id, line_id: input.line_id, total: input.total}}]}
  pay:
    operations:
      refund:
        subscribe: failed
        steps:
        - {call: psp, key: [input.order_id, input.line_id], values: {order_id: input.order_id, amount: input.total}}
runtime:
  operations:
    orders.place: {routing: round_robin}
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    pay.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
