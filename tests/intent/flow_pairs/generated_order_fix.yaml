# Checkout generates the order identifier and charges; a later manual payment names that identifier, under its own key.
# expect psp/once_per: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables: {carts: {key: cart_id, initial: absent}}
    operations:
      place:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - let: {new_order: fresh()}
          - transaction:
              - {insert: carts, key: input.cart_id, on_conflict: ignore, as: won}
              - {if: won, then: [{publish: placed, outbox: events, values: {order_id: new_order}}]}
          - {return: ok, values: {order_id: new_order}}
  billing:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: [auto, input.order_id]}]}
      pay_manually: {request: {fields: {order_id: string}, identity: order_id}, steps: [{call: psp, key: [auto, input.order_id]}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
