# The workflow records its token before the insert, so a repeat has the same one.
# expect orders.place/recoverability: proven
externals:
  registry: {idempotency: by_key, once_per: order_id}
  dup: {idempotency: by_key, once_per: order_id, on_duplicate: exists}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      holds:
        key: order_id
        columns:
          token: {optional: string}
          n: {optional: int}
        initial: absent
      results:
        key: order_id
        columns:
          is_repeat: bool
          token: {optional: string}
        initial: absent
        bookkeeping: true
      marks:
        key: order_id
        columns:
          token: {optional: string}
        initial: absent
        bookkeeping: true
    operations:
      hold:
        request:
          fields: {order_id: string}
          identity: order_id
        durable: true
        steps:
        - let: {t: fresh()}
        - insert: holds
          key: input.order_id
          values: {token: t}
          on_conflict: ignore
        - {read: holds, key: input.order_id, as: h}
        - if: h.token != t
          then: {return: repeated}
  orders:
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - call: stock.hold
          values: {order_id: input.order_id}
          as: hold
        - if: hold.outcome == ok
          then: {call: carrier, key: input.order_id}
runtime:
  operations:
    stock.hold: {routing: round_robin, restarts: excluded}
    orders.place: {routing: round_robin}
