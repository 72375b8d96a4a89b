# Autopay and the pay button both test the invoice and charge under different keys, and a webhook marks it paid.
# expect bill.autopay/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  due: {fields: {invoice_id: string}, identity: [invoice_id]}
  webhooks: {fields: {invoice_id: string}, identity: [invoice_id]}
services:
  bill:
    tables:
      invoices: {key: [invoice_id], columns: {status: [open, paid]}, initial: present}
    operations:
      autopay:
        subscribe: due
        steps:
        - {read: invoices, key: input.invoice_id, as: invoice}
        - {if: invoice.status == open, then: [{call: psp, key: [auto, input.invoice_id]}]}
      pay_now:
        request: {fields: {invoice_id: string}, identity: [invoice_id]}
        steps:
        - {read: invoices, key: input.invoice_id, as: invoice}
        - {if: invoice.status == open, then: [{call: psp, key: [manual, input.invoice_id]}]}
      on_paid:
        subscribe: webhooks
        steps:
        - {update: invoices, key: input.invoice_id, set: {status: paid}}
runtime:
  operations:
    bill.autopay: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    bill.pay_now: {routing: round_robin}
    bill.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
