# The lines of an order differ in their item.
# expect shop.order/recoverability: proven
topics:
  picks: {fields: {order_id: string, sku: string, count: int}, identity: [order_id, sku, count]}
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string, lines: {list_of: {sku: string, count: int}, key: sku}}, identity: order_id}
        steps:
          for_each: input.lines
          as: line
          steps: {publish: picks, values: {order_id: input.order_id, sku: line.sku, count: line.count}}
