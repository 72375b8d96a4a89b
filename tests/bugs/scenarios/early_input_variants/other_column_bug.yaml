# A payment that precedes the packing stores its reference, misses the status, and never ships.
# expect shop.pay/recoverability: not_proven
topics:
  packed:
    fields: {order_id: string}
    identity: [order_id]
  paid:
    fields: {order_id: string, ref: string}
    identity: [order_id]
  ship:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [new, ready, shipped]
          ref: {optional: string}
        initial: {status: new, ref: null}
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
            set: {ref: input.ref}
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
