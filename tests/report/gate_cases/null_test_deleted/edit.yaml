# expect exit: 3
# without rollout: 3
# Without its test the token cannot be `null` in the model, although a null key deduplicates nothing.
topics:
  orders: {fields: {order_id: string, token: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.token}
runtime:
  operations:
    shop.charge: {delivery: at_least_once}
