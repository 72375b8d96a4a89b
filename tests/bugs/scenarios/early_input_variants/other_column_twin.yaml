# The handler does not store the reference.
# expect shop.pay/recoverability: not_proven
topics:
  packed:
    fields: {order_id: string}
    identity: [order_id]
  paid:
    fields: {order_id: string}
    identity: [order_id]
  ship:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, ready, shipped]
          ref: string
    operations:
      pack:
        subscribe: packed
        steps:
        - update: orders
          key: input.order_id
          set: {status: ready}
          where: row.status == new
      pay:
        subscribe: paid
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            set: {status: shipped}
            where: row.status == ready
            as: k
          - if: k
            then:
            - publish: ship
              values: {order_id: input.order_id}
              outbox: out
runtime:
  operations:
    shop.pack: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pay: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
