# expect s.a/race_freedom: not_proven
# The job has only its identifier; the worker loads the account from the withdrawal row.
topics:
  ship:
    fields: {o: string}
    identity: o
  a_events:
    fields: {id: string, c: string}
    identity: id
services:
  s:
    tables:
      t:
        key: c
        columns: {b: int}
        initial: present
      j:
        key: id
        columns: {c: string, done: bool}
        initial: absent
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - {read: t, key: input.c, for_update: true, as: r}
          - if: r.b >= 1
            then:
            - insert: j
              key: input.id
              values: {c: input.c, done: false}
              on_conflict: ignore
            - publish: ship
              outbox: x
              values: {o: input.id}
      b:
        subscribe: ship
        steps:
        - transaction:
          - {read: j, key: input.o, for_update: true, as: r}
          - if: not exists(r)
            then: {fail: later}
          - if: not r.done
            then:
            - update: j
              key: input.o
              set: {done: true}
            - update: t
              key: r.c
              set: {b: row.b - 1}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
