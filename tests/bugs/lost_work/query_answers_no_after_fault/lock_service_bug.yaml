# Lock service answers busy; the subscriber acknowledges.
# expect shop.s/recoverability: not_proven
topics:
  paid:
    fields: {u: string, order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  lk:
    tables:
      locks:
        key: u
        initial: absent
        bookkeeping: true
        columns: {owner: string}
    operations:
      take:
        request:
          fields: {u: string, order_id: string}
          identity: [u, order_id]
        steps:
        - insert: locks
          key: input.u
          values: {owner: input.order_id}
          on_conflict: ignore
        - {read: locks, key: input.u, as: r}
        - if: r.owner != input.order_id
          then:
          - {return: busy}
      free:
        request:
          fields: {u: string, order_id: string}
          identity: [u, order_id]
        steps:
        - {delete: locks, key: input.u, where: row.owner == input.order_id}
  shop:
    operations:
      s:
        subscribe: paid
        steps:
        - call: lk.take
          values: {u: input.u, order_id: input.order_id}
          as: q
          bookkeeping: true
        - if: q.outcome == busy
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
        - call: lk.free
          values: {u: input.u, order_id: input.order_id}
          bookkeeping: true
runtime:
  operations:
    lk.take: {routing: round_robin, early_inputs: excluded}
    lk.free: {routing: round_robin, early_inputs: excluded}
    shop.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    lk: {connection_loss: excluded, lock_wait: bounded}
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
