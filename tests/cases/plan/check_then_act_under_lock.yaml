# One lock of the item covers the read and the write.
# expect shop.order/race_freedom: proven
services:
  stock:
    tables:
      items: {key: sku, columns: {free: int}, initial: present}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      check:
        request: &request {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {read: items, key: input.sku, as: item}
          - {if: item.free < 1, then: {return: sold_out}}
      take:
        request: *request
        steps:
          transaction:
            - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: items, key: input.sku, set: {free: row.free - 1}}}
  shop:
    operations:
      order:
        request: *request
        steps:
          lock: item
          key: input.sku
          lifetime: session
          steps:
            - {call: stock.check, values: &values {order_id: input.order_id, sku: input.sku}, as: level}
            - {if: level.outcome == sold_out, then: {return: sold_out}}
            - {call: stock.take, values: *values, as: taken}
runtime:
  operations:
    stock.take: {late_calls: excluded}
  services:
    shop: {connection_loss: excluded}
