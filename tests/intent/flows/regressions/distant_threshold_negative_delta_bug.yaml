# A negative field takes the counter to a second bonus.
# expect f/invariants: not_proven
topics:
  rides:
    fields:
      rid: string
      d: string
      delta:
        int: {min: -5, max: -1}
    identity: rid
flows:
  f: {key: d, counters: bonus, invariant: row.bonus <= 1}
services:
  s:
    tables:
      inbox: {key: rid, bookkeeping: true, initial: absent}
      c:
        key: d
        columns: {n: int}
        initial: {n: 100}
      b:
        key: [d, k]
        initial: absent
    operations:
      h:
        subscribe: rides
        steps:
        - transaction:
          - {insert: inbox, key: input.rid, on_conflict: ignore, as: new}
          - if: not new
            then: {return: dup}
          - {read: c, key: input.d, for_update: true, as: r}
          - update: c
            key: input.d
            set: {n: row.n + input.delta}
          - if: r.n == 100
            then:
              insert: b
              key: [input.d, one]
              on_conflict: ignore
              counts: {f.bonus: input.d}
          - if: r.n <= 0
            then:
              insert: b
              key: [input.d, two]
              on_conflict: ignore
              counts: {f.bonus: input.d}
runtime:
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
