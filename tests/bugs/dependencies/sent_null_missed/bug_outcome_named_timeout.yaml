# With the transient outcome `timeout`, `label.id` is `null`.
# expect billing.charge/idempotency: not_proven
# expected failure: The analysis of sent values misses three ways to send `null`
topics:
  labels: {fields: {label_id: string}, identity: label_id}
externals:
  carrier: {idempotency: by_key, transient_outcomes: timeout}
  psp: {idempotency: by_key}
services:
  shipping:
    operations:
      buy:
        request: {fields: {order_id: string}, identity: order_id}
        requires: {idempotency: false, recoverability: false}
        steps:
          - {call: carrier, key: input.order_id, as: label}
          - {publish: labels, values: {label_id: label.id}}
  billing:
    operations:
      charge:
        subscribe: labels
        steps: {call: psp, key: input.label_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
