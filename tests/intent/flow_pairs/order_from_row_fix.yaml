# The order comes from a mapping row that may be absent, so the key can be null.
# expect psp/once_per: proven
topics:
  paid: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  psp: {idempotency: by_key, once_per: invoice_id}
services:
  billing:
    tables: {invoices: {key: invoice_id, columns: {token: string}, initial: absent}}
    operations:
      create: {request: {fields: {invoice_id: string}, identity: invoice_id}, steps: [{insert: invoices, key: input.invoice_id, values: {token: fresh()}, on_conflict: ignore}]}
      pay:
        subscribe: paid
        steps:
          - {read: invoices, key: input.invoice_id, as: invoice}
          - {if: not exists(invoice), then: [{fail: early}]}
          - {call: psp, key: invoice.token}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
