# expect s.b/race_freedom: not_proven
# Recompute a total from its rows and store it; an older total overwrites a newer.
topics:
  e:
    fields: {id: string, c: string}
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
        key: [c, id]
        columns: {n: int}
        initial: absent
      tot:
        key: c
        columns: {b: int}
        initial: present
      ib: {key: id, bookkeeping: true, initial: absent}
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - insert: t
            key: [input.c, input.id]
            values: {n: input.n}
            on_conflict: ignore
          - publish: e
            outbox: x
            values: {id: input.id, c: input.c}
      b:
        subscribe: e
        steps:
        - transaction:
          - {insert: ib, key: input.id, on_conflict: ignore, as: w}
          - if: w
            then:
            - {read: t, prefix: input.c, sum: row.n, as: r}
            - update: tot
              key: input.c
              set: {b: r.sum}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
