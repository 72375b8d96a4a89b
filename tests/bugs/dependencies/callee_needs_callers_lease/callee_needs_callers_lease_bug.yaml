# The callee always finds the lease of its caller.
# expect shop.place/recoverability: not_proven
# expected failure: A callee that fails on the lease which its caller holds can never finish, and both are proven recoverable
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - lock: order
            key: input.order_id
            lifetime: ttl
            on_busy: {fail: busy}
            steps: {call: shop.book, values: {order_id: input.order_id}, required: true}
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - lock: order
            key: input.order_id
            lifetime: ttl
            on_busy: {fail: busy}
            steps: {call: carrier, key: input.order_id, required: true}
