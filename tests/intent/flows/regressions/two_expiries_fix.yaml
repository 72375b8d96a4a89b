# The control for: a second event charges again after both the row and the provider key have expired.
# expect psp/once_per: disproven
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h, bounds: {faults: 3}}
services:
  billing:
    tables:
      done: {key: order_id, initial: absent, retention: 30d}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: done, key: input.order_id, as: found}
          - {if: exists(found), then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {insert: done, key: input.order_id, on_conflict: ignore}
runtime: {operations: {billing.charge: {delivery: at_least_once, retry_window: 1h}}}
