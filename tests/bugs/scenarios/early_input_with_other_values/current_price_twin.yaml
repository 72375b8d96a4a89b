# Every order has a price, which the peer only changes.
# expect shop.bill/recoverability: proven
topics:
  prices: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
  releases: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int}, initial: present}
    operations:
      price:
        subscribe: prices
        steps:
          - {update: orders, key: input.order_id, set: {total: input.amount}}
      bill:
        subscribe: releases
        steps:
          - {read: orders, key: input.order_id, as: order, bookkeeping: true}
          - {call: psp, key: input.order_id, values: {total: order.total}}
runtime:
  operations:
    shop.price: {delivery: at_least_once}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
