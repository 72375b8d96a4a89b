# Correct: both payments use one key.
# expect bill.handle/race_freedom: proven
# expect bill.pay_now/race_freedom: proven
topics:
  billing_events:
    fields: {invoice_id: string, kind: [due, paid], is_express: bool}
    identity: [invoice_id, kind]
externals:
  psp: {idempotency: by_key, once_per: step}
runtime:
  operations:
    bill.pay_now: {routing: round_robin}
    bill.handle: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    analytics.record: {delivery: at_least_once}
services:
  bill:
    tables:
      invoices: {key: invoice_id, columns: {status: [open, paid]}, initial: present}
    operations:
      pay_now:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps:
          - {read: invoices, key: input.invoice_id, as: invoice}
          - {if: invoice.status == open, then: {call: psp, key: [due, input.invoice_id]}}
      handle:
        subscribe: billing_events
        steps:
          - match: input.kind
            cases:
              due:
                - {read: invoices, key: input.invoice_id, as: invoice}
                - {if: invoice.status == open, then: {call: psp, key: [input.kind, input.invoice_id]}}
              paid:
                - {update: invoices, key: input.invoice_id, set: {status: paid}}
  analytics:
    tables:
      events: {key: [invoice_id, kind], initial: absent}
      rates: {key: name, columns: {fee: int}, initial: present}
      express: {key: [invoice_id, kind], columns: {fee: int}, initial: absent}
      standard: {key: [invoice_id, kind], columns: {fee: int}, initial: absent}
    operations:
      record:
        subscribe: billing_events
        steps:
          - {insert: events, key: [input.invoice_id, input.kind], on_conflict: ignore}
          - if: input.is_express
            then:
              - {read: rates, key: "'express'", as: express_rate}
              - {insert: express, key: [input.invoice_id, input.kind], values: {fee: express_rate.fee}, on_conflict: ignore}
            else:
              - {read: rates, key: "'standard'", as: standard_rate}
              - {insert: standard, key: [input.invoice_id, input.kind], values: {fee: standard_rate.fee}, on_conflict: ignore}
