# The first shipment opens the account of its customer.
# expect app.ship/recoverability: proven
topics:
  ship_events:
    fields: {shipment_id: string, customer_id: string}
    identity: [shipment_id]
externals:
  accounts: {idempotency: by_key, once_per: customer_id}
  carrier: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      ship:
        subscribe: ship_events
        steps:
        - call: accounts
          key: input.customer_id
          values: {limit: 1000}
          bookkeeping: true
        - {call: carrier, key: input.shipment_id}
runtime:
  operations:
    app.ship: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    ship_events: {ordering: none}
  externals:
    accounts: {late_calls: possible}
    carrier: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
