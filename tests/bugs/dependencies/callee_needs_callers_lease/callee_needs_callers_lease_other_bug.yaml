# The call comes back through a gateway, and is refused because of the lease of its own caller.
# expect shop.place/recoverability: not_proven
# expected failure: A callee that fails on the lease which its caller holds can never finish, and both are proven recoverable
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  gateway:
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: shop.book, values: {order_id: input.order_id}}
  shop:
    tables:
      bookings: {key: order_id, initial: absent}
    operations:
      place:
        subscribe: orders
        steps:
          - lock: order
            key: input.order_id
            lifetime: ttl
            steps: {call: gateway.book, values: {order_id: input.order_id}}
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - lock: order
            key: input.order_id
            lifetime: ttl
            on_busy: {fail: busy}
            steps: {insert: bookings, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
