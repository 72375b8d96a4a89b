# The key prefix depends on a customer tier that another operation changes.
# expect psp/once_per: proven
topics:
  placed: {fields: {order_id: string, customer_id: string}, identity: order_id}
  upgraded: {fields: {customer_id: string}, identity: customer_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      premium: {key: customer_id, initial: absent}
    operations:
      upgrade: {subscribe: upgraded, steps: [{insert: premium, key: input.customer_id, on_conflict: ignore}]}
      pay:
        subscribe: placed
        steps:
          - {read: premium, key: input.customer_id, as: tier}
          - if: exists(tier)
            then: [{let: {prefix: "'std'"}}]
            else: [{let: {prefix: "'std'"}}]
          - {call: psp, key: [prefix, input.order_id]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    billing.upgrade: {delivery: at_least_once}
