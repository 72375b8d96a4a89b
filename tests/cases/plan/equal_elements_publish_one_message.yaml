# Two equal lines publish one message.
# expect shop.order/recoverability: unknown
topics:
  picks: {fields: {order_id: string, sku: string, count: int}, identity: [order_id, sku, count]}
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string, lines: {list_of: {sku: string, count: int}}}, identity: order_id}
        steps:
          for_each: input.lines
          as: line
          steps: {publish: picks, values: {order_id: input.order_id, sku: line.sku, count: line.count}}
