# The expiry releases a hold before the message has created it.
# expect stock.release/recoverability: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
services:
  stock:
    tables:
      holds:
        key: [order_id]
        columns:
          status: [held, released]
        initial: absent
    operations:
      reserve:
        subscribe: placed
        steps:
        - call: stock.reserve_impl
          values: {order_id: input.order_id}
      release:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - update: holds
          key: input.order_id
          set: {status: released}
      reserve_impl:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - insert: holds
          key: input.order_id
          values: {status: held}
          on_conflict: ignore
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [new, expired]
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: orders
            key: input.order_id
            values: {status: new}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - publish: placed
              outbox: events
              values: {order_id: input.order_id}
      expire:
        poll: {table: orders, where: row.status == new and expired()}
        steps:
        - call: stock.release
          values: {order_id: input.order_id}
        - update: orders
          key: input.order_id
          where: row.status == new
          set: {status: expired}
runtime:
  operations:
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    stock.release: {routing: round_robin}
    orders.place: {routing: round_robin}
    orders.expire: {routing: round_robin}
