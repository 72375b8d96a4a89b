# The guard is inverted, so nothing inserts the row for which the charge waits.
# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals: {psp: {idempotency: by_key, once_per: step}}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: not exists(payment), then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {insert: payments, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
