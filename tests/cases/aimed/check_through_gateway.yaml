# The stock is read through two calls, and two orders both take the last item.
# expect shop.order/race_freedom: not_proven
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {call: gateway.get, values: {sku: input.sku}, as: level}
          - {if: level.outcome == available, then: {call: stock.take, values: {order_id: input.order_id, sku: input.sku}}}
  gateway:
    operations:
      get:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {call: stock.get, values: {sku: input.sku}, as: level}
          - {if: level.outcome == available, then: {return: available}}
  stock:
    tables:
      levels: {key: sku, columns: {count: int}, initial: present}
      holds: {key: [sku, order_id]}
    operations:
      get:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {read: levels, key: input.sku, as: level}
          - {if: level.count > 0, then: {return: available}}
      take:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: holds, key: [input.sku, input.order_id], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: levels, key: input.sku, set: {count: row.count - 1}}}
