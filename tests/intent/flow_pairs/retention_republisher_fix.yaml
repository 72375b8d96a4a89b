# A sweeper republishes unpaid invoices for ever; the provider forgets keys after 24h. The fix uses a provider that keeps them.
# expect psp/once_per: proven
topics:
  due: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  psp: {idempotency: by_key, once_per: invoice_id}
services:
  invoices:
    tables:
      invoices: {key: invoice_id, columns: {status: [open, sent]}, initial: absent}
    operations:
      create:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps: [{insert: invoices, key: input.invoice_id, values: {status: open}, on_conflict: ignore}]
      sweep:
        poll: {table: invoices, where: row.status == open}
        steps:
          - {publish: due, values: {invoice_id: input.invoice_id}}
          - {update: invoices, key: input.invoice_id, set: {status: sent}}
  billing:
    operations:
      pay: {subscribe: due, steps: [{call: psp, key: input.invoice_id}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once, retry_window: 1h}
