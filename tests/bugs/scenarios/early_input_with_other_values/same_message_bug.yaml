# One subscriber charges the total that another subscriber of the same message stores.
# expect shop.bill/recoverability: not_proven
topics:
  prices: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int}, initial: {total: 0}}
    operations:
      price:
        subscribe: prices
        steps:
          - {update: orders, key: input.order_id, set: {total: input.amount}}
      bill:
        subscribe: prices
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {call: psp, key: input.order_id, values: {total: order.total}}
runtime:
  operations:
    shop.price: {delivery: at_least_once}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
