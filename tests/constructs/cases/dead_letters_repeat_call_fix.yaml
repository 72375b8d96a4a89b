# expect shop.bill/recoverability: not_disproven
# The consumer repeats the call of its source, as a retry would.
topics:
  prices: {fields: {order_id: string, amount: int}, identity: order_id}
  releases: {fields: {order_id: string}, identity: order_id}
  dead_releases: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay, once_per: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int}, initial: present}
    operations:
      price:
        subscribe: prices
        steps: {update: orders, key: input.order_id, set: {total: input.amount}}
      bill:
        subscribe: {topic: releases, dead_letters: dead_releases}
        steps: &bill
          - {read: orders, key: input.order_id, as: order}
          - {call: psp, key: input.order_id, values: {total: order.total}}
      bill_again:
        subscribe: dead_releases
        steps: *bill
runtime:
  operations:
    shop.price: {delivery: at_least_once}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
    shop.bill_again: {delivery: at_least_once, early_inputs: possible}
