# The callee returns the identity of its request.
# expect shop.pay/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  customers:
    operations:
      find:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps: {return: ok, values: {reference: input.order_id}}
  shop:
    operations:
      pay:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps:
          - {call: customers.find, values: {order_id: input.order_id, customer_id: input.customer_id}, as: customer}
          - {call: psp, key: customer.reference, values: {order_id: input.order_id}, required: true}
