# expect s.a/race_freedom: not_proven
# A new absolute balance is computed and sent as a command; the subscriber stores it.
topics:
  e:
    fields: {id: string, c: string, b: int}
    identity: id
  a_events:
    fields:
      id: string
      c: string
      n:
        int: {min: 1}
    identity: id
services:
  s:
    tables:
      t:
        key: c
        columns: {b: int}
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
          - if: w
            then:
            - {read: t, key: input.c, for_update: true, as: r}
            - publish: e
              outbox: x
              values: {id: input.id, c: input.c, b: r.b + input.n}
      b:
        subscribe: e
        steps:
        - transaction:
          - insert: ib
            key: ['''b''', input.id]
            on_conflict: ignore
            as: w
          - if: w
            then:
              update: t
              key: input.c
              set: {b: input.b}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
