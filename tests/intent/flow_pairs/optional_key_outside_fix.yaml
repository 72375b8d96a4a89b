# A client may omit the idempotency key, which the bug forwards as the provider key.
# expect psp/once_per: proven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string, token: string}, identity: order_id}
        steps: [{call: psp, key: input.token}]

