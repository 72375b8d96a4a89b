# expect s.a/recoverability: not_proven
# expect u.b/recoverability: not_proven
# Publish before the commit of an update; the subscriber queries the status and skips.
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
      t:
        key: o
        columns:
          st: [new, paid]
        initial: {st: new}
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - update: t
            key: input.o
            set: {st: paid}
          - publish: ship
            values: {o: input.o}
      get:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {read: t, key: input.o, as: r}
        - if: r.st == paid
          then: {return: paid}
        - {return: unpaid}
  u:
    operations:
      b:
        subscribe: ship
        steps:
        - call: s.get
          bookkeeping: true
          values: {o: input.o}
          as: q
        - if: q.outcome == paid
          then: {call: carrier, key: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.get: {delivery: at_least_once, routing: round_robin}
    u.b: {delivery: at_least_once, routing: round_robin}
