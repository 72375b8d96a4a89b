# A manual and an automatic payment charge one invoice under two keys.
# A poller sends `kind` from a column.
# expect bill.handle/race_freedom: not_proven
# expect bill.pay_now/race_freedom: not_proven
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
services:
  bill:
    tables:
      invoices: {key: invoice_id, columns: {status: [open, paid]}, initial: present}
    operations:
      pay_now:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps:
          - {read: invoices, key: input.invoice_id, as: invoice}
          - {if: invoice.status == open, then: {call: psp, key: [manual, input.invoice_id]}}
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
  scheduler:
    tables:
      jobs: {key: invoice_id, columns: {kind: [due, paid], is_sent: bool}}
    operations:
      send:
        poll: {table: jobs, where: not row.is_sent}
        steps:
          - {publish: billing_events, values: {invoice_id: input.invoice_id, kind: input.kind, is_express: false}}
          - {update: jobs, key: input.invoice_id, set: {is_sent: true}}
