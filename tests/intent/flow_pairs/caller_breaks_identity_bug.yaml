# A caller sends a generated trace identifier under one identity, and the callee has it in its key.
# expect psp/once_per: disproven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{call: billing.pay, values: {order_id: input.order_id, trace: fresh()}}]
  billing:
    operations:
      pay:
        request: {fields: {order_id: string, trace: string}, identity: order_id}
        steps: [{call: psp, key: [input.order_id, input.trace]}]

