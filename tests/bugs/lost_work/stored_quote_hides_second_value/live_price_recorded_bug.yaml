# The stored price is charged, and the current one is invoiced.
# expect app.h/recoverability: not_proven
topics:
  t:
    fields: {event_id: string, sku: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      stock:
        key: [sku]
        columns: {free: int}
        initial: present
      quotes:
        key: [event_id]
        columns: {amount: int}
        bookkeeping: true
        initial: absent
      invoices:
        key: [event_id]
        columns: {number: int}
        initial: absent
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
    operations:
      h:
        subscribe: t
        steps:
        - read: stock
          as: s
          key: [input.sku]
        - insert: quotes
          values: {amount: s.free}
          on_conflict: ignore
          key: [input.event_id]
        - read: quotes
          as: r
          key: [input.event_id]
        - call: psp
          key: [input.event_id]
          values: {amount: r.amount}
        - insert: invoices
          values: {number: s.free}
          on_conflict: ignore
          key: [input.event_id]
      g:
        request:
          fields:
            event_id: string
            amount:
              int: {min: 1}
            sku: string
          identity: [event_id]
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: not is_first
            then:
            - {return: ok}
          - update: stock
            set: {free: input.amount}
            key: [input.sku]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.g: {routing: round_robin, delivery: at_least_once}
