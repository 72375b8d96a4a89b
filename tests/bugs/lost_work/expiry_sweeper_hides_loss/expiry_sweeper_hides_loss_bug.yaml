# A crash after the insert loses the quote.
# expect shop.offer/recoverability: not_proven
# expected failure: A sweeper that expires rows as `abandoned` switches off the test for lost work in the operation that creates them
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  quotes: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      offers: {key: order_id, columns: {status: [open, accepted, expired]}, initial: absent}
    operations:
      offer:
        subscribe: orders
        steps:
          - {insert: offers, key: input.order_id, values: {status: open}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {publish: quotes, values: {order_id: input.order_id}}}
      expire:
        poll: {table: offers, where: row.status == open and expired(), abandoned: row.status == expired}
        steps: {update: offers, key: input.order_id, where: row.status == open, set: {status: expired}}
runtime:
  operations:
    shop.offer: {delivery: at_least_once, routing: round_robin}
    shop.expire: {routing: round_robin}
