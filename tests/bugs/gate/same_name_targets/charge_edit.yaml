# expect exit: 1
# expected failure: A table, a topic and an external with one name are one target, so a finding on one hides a new one on another
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  payments: {idempotency: by_key}
services:
  billing:
    tables:
      payments: {key: entry_id, columns: {order_id: string}, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: payments, key: fresh()}
          - {insert: payments, key: fresh(), values: {order_id: input.order_id}}
        accept:
          - {requirement: idempotency, target: billing.payments, reason: A second row in the log table is harmless.}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
