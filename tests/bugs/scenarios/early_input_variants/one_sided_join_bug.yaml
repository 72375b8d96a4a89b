# Join with only one side that tests.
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
      parts:
        key: order_id
        columns: {paid: bool, packed: bool}
        initial: {paid: false, packed: false}
    operations:
      pack:
        subscribe: packed
        steps:
        - update: parts
          key: input.order_id
          set: {packed: 'true'}
      pay:
        subscribe: paid
        steps:
        - transaction:
          - update: parts
            key: input.order_id
            set: {paid: 'true'}
          - {read: parts, key: input.order_id, as: r}
          - if: r.packed
            then:
            - publish: ship
              values: {order_id: input.order_id}
              outbox: out
runtime:
  operations:
    shop.pack: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.pay: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
