# The call has a key, since it is outside the transaction.
# expect psp/once_per: proven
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
          - {call: psp, key: input.id}
          - {publish: invoices, values: {id: input.id}}
runtime:
  operations:
    billing.invoice: {delivery: at_least_once, routing: round_robin}
