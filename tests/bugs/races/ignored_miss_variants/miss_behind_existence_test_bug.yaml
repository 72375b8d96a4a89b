# Two orders ship the last unit, since only the existence of the stock row is tested.
# expect shop.buy/race_freedom: not_proven
topics:
  ship:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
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
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - read: stock
              as: found
              key: [input.sku]
            - if: not exists(found)
              then:
              - {fail: retry_later}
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
