# A guest checkout sends no customer, so the bug's key has a null part.
# expect psp/once_per: proven
topics:
  charges: {fields: {order_id: string, customer_id: {optional: string}}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      guest:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{publish: charges, values: {order_id: input.order_id}}]
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
