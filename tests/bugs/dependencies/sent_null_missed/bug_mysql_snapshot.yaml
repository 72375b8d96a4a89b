# After an ignored insert, the snapshot can lack the row. `null` is sent, and billing charges
# without a key.
# expect billing.charge/idempotency: not_proven
# expected failure: The analysis of sent values misses three ways to send `null`
topics:
  charges: {fields: {reference: string}, identity: reference}
externals:
  psp: {idempotency: by_key}
services:
  checkout:
    tables:
      customers: {key: customer_id, columns: {tier: string}}
      payments: {key: order_id, columns: {reference: string}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps:
          - transaction:
              - {read: customers, key: input.customer_id, as: customer}
              - {insert: payments, key: input.order_id, values: {reference: fresh()}, on_conflict: ignore}
              - {read: payments, key: input.order_id, as: payment}
              - {publish: charges, outbox: events, values: {reference: payment.reference}}
            isolation: mysql_repeatable_read
  billing:
    operations:
      charge:
        subscribe: charges
        steps:
          - {call: psp, key: input.reference}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
