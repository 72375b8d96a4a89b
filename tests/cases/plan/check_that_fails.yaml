# The query fails without stock, and the caller tests nothing.
# expect shop.order/race_freedom: unknown
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {call: stock.get, values: {sku: input.sku}, as: level}
          - {call: stock.take, values: {order_id: input.order_id, sku: input.sku}}
  stock:
    tables:
      levels: {key: sku, columns: {count: int}, initial: present}
      holds: {key: [sku, order_id]}
    operations:
      get:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {read: levels, key: input.sku, as: level}
          - {if: level.count <= 0, then: {fail: sold_out}}
      take:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: holds, key: [input.sku, input.order_id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: levels, key: input.sku, set: {count: row.count - 1}}}
