topics:
  reserve_events:
    fields:
      order_id: string
      lines:
        list_of: {line_id: string, sku: string}
        key: line_id
    identity: [order_id]
externals:
  warehouse: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      reserve:
        subscribe: reserve_events
        steps:
        - for_each: input.lines
          as: line
          steps:
          - call: warehouse
            key: [input.order_id, line.sku]
            values: {sku: line.sku}
runtime:
  operations:
    app.reserve: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    reserve_events: {ordering: none}
  externals:
    warehouse: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
