# Invoice sums lines that have not arrived.
# expect shop.close/recoverability: not_proven
topics:
  line:
    fields:
      order_id: string
      event_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
  closed:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      lines:
        key: [order_id, event_id]
        initial: absent
        columns: {amount: int}
      inv:
        key: order_id
        initial: absent
        columns: {total: int}
    operations:
      l:
        subscribe: line
        steps:
        - insert: lines
          key: [input.order_id, input.event_id]
          values: {amount: input.amount}
          on_conflict: ignore
      close:
        subscribe: closed
        steps:
        - transaction:
          - {read: lines, prefix: input.order_id, as: r, sum: row.amount}
          - insert: inv
            key: input.order_id
            values: {total: r.sum}
            on_conflict: ignore
runtime:
  operations:
    shop.l: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.close: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
