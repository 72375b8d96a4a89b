# expect s.a/recoverability: not_proven
# Write by a callee, then query its replica and skip the shipment.
topics:
  a_events:
    fields: {o: string}
    identity: o
externals:
  carrier: {idempotency: by_key}
services:
  d:
    tables:
      t: {key: o, initial: absent}
    operations:
      put:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {insert: t, key: input.o, on_conflict: ignore}
      get:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {read: t, key: input.o, lagging: true, as: r}
        - if: exists(r)
          then: {return: found}
        - {return: missing}
  s:
    operations:
      a:
        subscribe: a_events
        steps:
        - call: d.put
          values: {o: input.o}
        - call: d.get
          bookkeeping: true
          values: {o: input.o}
          as: q
        - if: q.outcome == found
          then: {call: carrier, key: input.o}
runtime:
  operations:
    d.put: {delivery: at_least_once, routing: round_robin}
    d.get: {delivery: at_least_once, routing: round_robin}
    s.a: {delivery: at_least_once, routing: round_robin}
