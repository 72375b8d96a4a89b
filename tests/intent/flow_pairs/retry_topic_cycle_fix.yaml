# A retry topic increments an attempt number, which the bug has in its key.
# expect psp/once_per: proven
topics:
  charges: {fields: {order_id: string, number: int}, identity: [order_id, number]}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{publish: charges, values: {order_id: input.order_id, number: 0}}]
  billing:
    operations:
      pay:
        subscribe: charges
        steps:
          - call: psp
            key: [input.order_id]
            on_timeout: [{if: input.number < 1, then: [{publish: charges, values: {order_id: input.order_id, number: input.number + 1}}]}]
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
