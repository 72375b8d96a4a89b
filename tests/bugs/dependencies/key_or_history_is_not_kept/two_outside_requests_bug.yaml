# Two requests for one order arrive a month apart, when the provider has forgotten its key.
# expected failure: An omitted `retention` means for ever, also if two inputs share a key.
# expect psp/once_per: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      charge:
        request: {fields: {request_id: {namespace: messages}, order_id: string}, identity: request_id}
        steps: {call: psp, key: input.order_id}
