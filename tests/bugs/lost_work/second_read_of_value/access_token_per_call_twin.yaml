# Each call has an access token of its own.
# expect app.h/recoverability: proven
topics:
  t:
    fields: {event_id: string, account_id: string}
    identity: [event_id]
externals:
  rates: {idempotency: read_only}
  psp: {idempotency: by_key, on_mismatch: replay}
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  app:
    tables: {}
    operations:
      h:
        subscribe: t
        steps:
        - call: rates
          key: [input.account_id]
          as: x
        - call: psp
          key: [input.event_id]
          values: {token: x.token}
        - call: rates
          key: [input.account_id]
          as: y
          bookkeeping: true
        - call: carrier
          key: [input.event_id]
          values: {token: y.token}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
