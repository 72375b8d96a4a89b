# Each line of an order must be reserved; the bug returns at the first line that exists.
# expect stock/invariants: disproven
topics:
  placed: {fields: {order_id: string, lines: {list_of: unique}}, identity: order_id}
flows:
  stock: {key: [order_id, line], counters: [ordered, reserved], final_state: row.ordered == row.reserved}
services:
  orders:
    tables:
      lines: {key: [order_id, line], initial: absent}
    operations:
      place:
        request: {fields: {order_id: string, lines: {list_of: unique}}, identity: order_id}
        steps:
          - transaction:
              - {for_each: input.lines, as: line, steps: [{insert: lines, key: [input.order_id, line], on_conflict: ignore, counts: {stock.ordered: [input.order_id, line]}}]}
              - {publish: placed, outbox: events, values: {order_id: input.order_id, lines: input.lines}}
  warehouse:
    tables:
      reservations: {key: [order_id, line], initial: absent}
    operations:
      reserve:
        subscribe: placed
        steps:
          - for_each: input.lines
            as: line
            steps:
              - {insert: reservations, key: [input.order_id, line], on_conflict: ignore, as: won, counts: {stock.reserved: [input.order_id, line]}}
              - {if: not won, then: [{return: ok}]}
runtime:
  operations:
    warehouse.reserve: {delivery: at_least_once}
