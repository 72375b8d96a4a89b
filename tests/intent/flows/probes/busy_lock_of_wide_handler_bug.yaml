# Only the subscriber's lock has the identity of its input, and its `on_busy` needs the other holder.
# expect order/invariants: not_proven
topics:
  orders: {fields: {kind: [placed], order_id: string, a: bool}, identity: [kind, order_id]}
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key}
flows:
  order:
    key: order_id
    counters: [mails, conflicts]
    invariant: row.conflicts == 0
    covers: [mailer]
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - if: input.a or input.a or input.a or input.a or input.a or input.a or input.a or input.a
            then: {return: ok}
          - lock: order
            key: input.order_id
            lifetime: session
            steps:
              - {publish: placed, values: {order_id: input.order_id}}
      ship:
        subscribe: placed
        steps:
          - lock: order
            key: input.order_id
            lifetime: session
            on_busy: {let: {is_busy: true}}
            steps: {let: {is_busy: false}}
          - call: mailer
            key: input.order_id
            counts: {order.mails: input.order_id, order.conflicts: {key: input.order_id, when: is_busy}}
runtime:
  operations:
    shop.place: {delivery: at_most_once}
    shop.ship: {delivery: at_most_once, pool: one, routing: single_member}
  pools:
    one: {concurrency: 1, handoff: exclusive}
