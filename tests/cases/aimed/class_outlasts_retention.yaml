# A second request for the order comes after the provider has forgotten the key.
# expect shop.pay/idempotency: disproven
externals:
  psp: {idempotency: by_key, retention: 24h}
services:
  shop:
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {call: psp, key: input.order_id}
        requires: {idempotency: {key: order_id}}
runtime:
  operations: {shop.pay: {retry_window: 1h}}
