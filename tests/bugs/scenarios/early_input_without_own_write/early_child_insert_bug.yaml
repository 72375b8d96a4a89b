# A line that precedes its order is acknowledged.
# expect shop.add/recoverability: not_proven
topics:
  orders:
    fields: {order_id: string}
    identity: order_id
  lines:
    fields: {line_id: string, order_id: string}
    identity: line_id
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
      lines: {key: line_id, initial: absent}
    operations:
      store:
        subscribe: orders
        steps:
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      add:
        subscribe: lines
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order)
          then:
          - {return: unknown_order}
        - {insert: lines, key: input.line_id, on_conflict: ignore}
runtime:
  operations:
    shop.store: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.add: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
