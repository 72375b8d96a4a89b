# An order without a weight fails on every retry, and no step ever changes its row.
# expect shop.ship/recoverability: unknown
# expected failure: An input that fails for ever on a row is proven recoverable, and the proof does not list the assumption
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {weight: {optional: int}}, initial: present}
    operations:
      ship:
        subscribe: paid
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {call: carrier, key: input.order_id, values: {gross_weight: order.weight + 1}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once}
