# Two subscribers of one event: one deletes the cart that the other must ship.
# expect shop.ship/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  go:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      carts:
        key: order_id
        initial: present
        columns: {addr: string}
    operations:
      clear:
        subscribe: paid
        steps:
        - {delete: carts, key: input.order_id}
      ship:
        subscribe: paid
        steps:
        - {read: carts, key: input.order_id, as: r}
        - if: not exists(r)
          then:
          - {return: ok}
        - publish: go
          values: {order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.clear: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
