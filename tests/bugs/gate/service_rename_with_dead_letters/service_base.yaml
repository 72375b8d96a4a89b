topics:
  o:
    fields: {order_id: string}
    identity: order_id
  d:
    fields: {order_id: string}
    identity: order_id
externals:
  psp: {idempotency: by_key, once_per: order_id}
  carrier: {idempotency: by_key, once_per: order_id}
  refunds: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      done: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      f:
        subscribe: {topic: o, dead_letters: d}
        steps:
        - {call: psp, key: input.order_id, as: c}
        - {insert: done, key: input.order_id, on_conflict: ignore}
      g:
        subscribe: d
        steps:
        - {read: done, key: input.order_id, as: r}
        - if: exists(r)
          then: {return: ok}
        - {call: refunds, key: input.order_id, compensates: c}
        - {return: failed, abandoned: true}
runtime:
  operations:
    shop.f: {delivery: at_least_once, routing: single_member, pool: p}
    shop.g: {delivery: at_least_once, routing: single_member, pool: p}
  pools:
    p: {concurrency: 1, handoff: exclusive}
