# A caller ignores that the callee found no stock.
# expect shop.buy/race_freedom: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      buy:
        request:
          fields: {order_id: string, sku: string}
          identity: [order_id]
        steps:
        - call: depot.take
          values: {order_id: input.order_id, sku: input.sku}
        - {call: carrier, key: input.order_id}
  depot:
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
      take:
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
            - update: stock
              where: row.free > 0
              set: {free: row.free - 1}
              as: is_taken
              key: [input.sku]
            - if: not is_taken
              then:
              - {return: sold_out}
runtime:
  operations:
    shop.buy: {routing: round_robin}
    depot.take: {routing: round_robin}
