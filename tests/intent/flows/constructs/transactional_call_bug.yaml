# The transaction does not cover the call, so a redelivery charges again.
# expect psp/once_per: disproven
topics:
  orders: {fields: {id: string}, identity: id, duplicate_records: excluded}
  invoices: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: id}
services:
  billing:
    operations:
      invoice:
        subscribe: {topic: orders, transactional: true}
        steps:
          - {call: psp, key: fresh()}
          - {publish: invoices, values: {id: input.id}}
runtime:
  operations:
    billing.invoice: {delivery: at_least_once, routing: round_robin}
