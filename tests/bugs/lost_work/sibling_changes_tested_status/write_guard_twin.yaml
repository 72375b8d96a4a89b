# Two subscribers of one event both move the status; only one publishes.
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
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, paid, shipped, cancelled]
    operations:
      mark:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          set: {status: paid}
          where: row.status == new
      ship:
        subscribe: paid
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            set: {status: paid}
            where: row.status == new
            as: k
          - if: k
            then:
            - publish: go
              values: {order_id: input.order_id}
              outbox: out
runtime:
  operations:
    shop.mark: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
