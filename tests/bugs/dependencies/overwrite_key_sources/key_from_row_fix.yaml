# The corrected twin of key_from_row_bug.yaml.
# expect support.block/idempotency: proven
topics:
  frauds:
    fields: {event_id: string, customer_id: string}
    identity: [event_id]
externals:
  crm: {idempotency: overwrite}
services:
  support:
    operations:
      block:
        subscribe: frauds
        steps:
        - call: crm
          key: [status, input.customer_id]
          values: {status: blocked}
  billing:
    tables:
      invoices:
        key: [invoice_id]
        columns: {customer_id: string}
        initial: present
    operations:
      settle:
        request:
          fields: {invoice_id: string}
          identity: [invoice_id]
        steps:
        - {read: invoices, key: input.invoice_id, as: invoice}
        - call: crm
          key: [billing, invoice.customer_id]
          values: {status: active}
runtime:
  operations:
    support.block: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.settle: {routing: round_robin}
