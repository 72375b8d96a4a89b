# The first line creates the header.
# expect shop.add/recoverability: proven
topics:
  add_events:
    fields: {order_id: string, line_id: string, amount: int, total: int}
    identity: [order_id, line_id]
services:
  shop:
    tables:
      headers:
        key: order_id
        columns: {total: int}
        initial: absent
      lines:
        key: [order_id, line_id]
        columns: {amount: int}
        initial: absent
    operations:
      add:
        subscribe: add_events
        steps:
        - transaction:
          - insert: headers
            key: input.order_id
            values: {total: input.total}
            bookkeeping: true
            on_conflict: ignore
          - insert: lines
            key: [input.order_id, input.line_id]
            values: {amount: input.amount}
            on_conflict: ignore
runtime:
  operations:
    shop.add: {delivery: at_least_once, early_inputs: excluded}
