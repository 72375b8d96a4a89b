# Two jobs ship the last unit, since the miss of the decrement is ignored.
# expect shop.run/race_freedom: not_proven
topics:
  ship:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      jobs:
        key: [order_id]
        columns:
          status: [new, done]
          sku: string
        initial: absent
      stock:
        key: [sku]
        columns: {free: int}
        initial: present
    operations:
      buy:
        request:
          fields: {order_id: string, sku: string}
          identity: [order_id]
        steps:
        - insert: jobs
          values: {status: new, sku: input.sku}
          on_conflict: ignore
          key: [input.order_id]
      run:
        poll: {table: jobs, where: row.status == new}
        steps:
        - transaction:
          - update: jobs
            where: row.status == new
            set: {status: done}
            as: is_done
            key: [input.order_id]
          - if: is_done
            then:
            - update: stock
              where: row.free > 0
              set: {free: row.free - 1}
              key: [input.sku]
            - publish: ship
              outbox: events
              values: {order_id: input.order_id}
runtime:
  operations:
    shop.buy: {routing: round_robin}
    shop.run: {routing: round_robin}
