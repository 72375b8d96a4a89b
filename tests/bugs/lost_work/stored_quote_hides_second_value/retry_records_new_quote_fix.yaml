# Both steps use the stored value.
# expect app.h/recoverability: proven
topics:
  t:
    fields: {event_id: string, sku: string}
    identity: [event_id]
externals:
  rates: {idempotency: read_only}
  psp: {idempotency: by_key}
services:
  app:
    tables:
      quotes:
        key: [event_id]
        columns: {amount: int}
        bookkeeping: true
        initial: absent
      invoices:
        key: [event_id]
        columns: {number: int}
        initial: absent
    operations:
      h:
        subscribe: t
        steps:
        - call: rates
          key: [input.sku]
          as: q
        - insert: quotes
          values: {amount: q.price}
          on_conflict: ignore
          key: [input.event_id]
        - read: quotes
          as: r
          key: [input.event_id]
        - call: psp
          key: [input.event_id]
          values: {amount: r.amount}
        - insert: invoices
          values: {number: r.amount}
          on_conflict: ignore
          key: [input.event_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
