# Subscriber tests the status that the publisher has advanced since.
# expect shop.invoice/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  inv:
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
      pay:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            set: {status: paid}
            where: row.status == new
            as: k
          - if: k
            then:
            - publish: paid
              values: {order_id: input.order_id}
              outbox: out
      ship:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          set: {status: shipped}
          where: row.status == paid
      invoice:
        subscribe: paid
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != paid
          then:
          - {return: ok}
        - publish: inv
          values: {order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.invoice: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
