# Only the first order of a customer is recorded.
# expect app.order/recoverability: proven
topics:
  order_events:
    fields: {order_id: string, customer_id: string}
    identity: [order_id]
services:
  app:
    tables:
      customers:
        key: [customer_id]
        columns: {first_order: string}
        initial: absent
    operations:
      order:
        subscribe: order_events
        steps:
        - insert: customers
          key: input.customer_id
          values: {first_order: input.order_id}
          on_conflict: ignore
runtime:
  operations:
    app.order: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    order_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
