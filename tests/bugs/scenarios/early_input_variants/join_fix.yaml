# Join under row lock.
# expect shop.paid/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  ship:
    fields: {order_id: string}
    identity: [order_id]
  packed:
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
      paid:
        subscribe: paid
        steps:
        - transaction:
          - update: parts
            key: input.order_id
            set: {paid: 'true'}
            where: not row.paid
            as: k
          - if: not k
            then:
            - {return: ok}
          - {read: parts, key: input.order_id, as: r}
          - if: r.packed
            then:
            - publish: ship
              values: {order_id: input.order_id}
              outbox: out
      packed:
        subscribe: packed
        steps:
        - transaction:
          - update: parts
            key: input.order_id
            set: {packed: 'true'}
            where: not row.packed
            as: k
          - if: not k
            then:
            - {return: ok}
          - {read: parts, key: input.order_id, as: r}
          - if: r.paid
            then:
            - publish: ship
              values: {order_id: input.order_id}
              outbox: out
runtime:
  operations:
    shop.paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.packed: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
