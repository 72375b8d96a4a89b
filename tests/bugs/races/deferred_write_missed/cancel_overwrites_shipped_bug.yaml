# expect s.a/race_freedom: not_proven
# Cancel tests the status, and a job overwrites shipped and refunds.
topics:
  e:
    fields: {o: string}
    identity: o
  ship:
    fields: {o: string}
    identity: o
  b_events:
    fields: {o: string}
    identity: o
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      t:
        key: o
        columns:
          st: [new, sent, cancelled]
        initial: present
    operations:
      a:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {read: t, key: input.o, as: r}
        - if: r.st == new
          then:
            publish: e
            values: {o: input.o}
      c:
        subscribe: e
        steps:
        - {call: psp, key: input.o}
        - update: t
          key: input.o
          set: {st: cancelled}
      b:
        subscribe: b_events
        steps:
        - transaction:
          - update: t
            key: input.o
            where: row.st == new
            set: {st: sent}
            as: u
          - if: u
            then:
              publish: ship
              outbox: x
              values: {o: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.c: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
