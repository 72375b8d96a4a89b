# expect s.a/race_freedom: not_proven
# Payout publishes the read balance, and the reply zeroes it; a deposit in between is lost.
topics:
  e:
    fields: {id: string, c: string, b: int}
    identity: id
  a_events:
    fields: {id: string, c: string}
    identity: id
  d_events:
    fields:
      id: string
      c: string
      n:
        int: {min: 1}
    identity: id
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      t:
        key: c
        columns: {b: int, busy: bool}
        initial: present
      ib:
        key: [k, id]
        bookkeeping: true
        initial: absent
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - insert: ib
            key: [a, input.id]
            on_conflict: ignore
            as: w
          - {read: t, key: input.c, for_update: true, as: r}
          - if: w and not r.busy
            then:
            - update: t
              key: input.c
              set: {busy: true}
            - publish: e
              outbox: x
              values: {id: input.id, c: input.c, b: r.b}
      b:
        subscribe: e
        steps:
        - call: psp
          key: input.id
          values: {n: input.b}
        - transaction:
          - insert: ib
            key: [z, input.id]
            on_conflict: ignore
            as: w
          - if: w
            then:
              update: t
              key: input.c
              set: {b: 0, busy: false}
      d:
        subscribe: d_events
        steps:
        - transaction:
          - insert: ib
            key: [d, input.id]
            on_conflict: ignore
            as: w
          - if: w
            then:
              update: t
              key: input.c
              set: {b: row.b + input.n}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
    s.d: {delivery: at_least_once, routing: round_robin}
