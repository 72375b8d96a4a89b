# expect u.b/recoverability: not_proven
# Outbox publish; the subscriber's query reads a replica and skips.
topics:
  ship:
    fields: {o: string}
    identity: o
  a_events:
    fields: {o: string}
    identity: o
externals:
  carrier: {idempotency: by_key}
services:
  s:
    tables:
      t: {key: o, initial: absent}
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - {insert: t, key: input.o, on_conflict: ignore}
          - publish: ship
            outbox: x
            values: {o: input.o}
      get:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {read: t, key: input.o, lagging: true, as: r}
        - if: exists(r)
          then: {return: found}
        - {return: missing}
  u:
    operations:
      b:
        subscribe: ship
        steps:
        - call: s.get
          bookkeeping: true
          values: {o: input.o}
          as: q
        - if: q.outcome == found
          then: {call: carrier, key: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.get: {delivery: at_least_once, routing: round_robin}
    u.b: {delivery: at_least_once, routing: round_robin}
