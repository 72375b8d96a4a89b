# A delete and an insert take the counter to a second bonus.
# expect f/invariants: not_proven
topics:
  rides:
    fields: {rid: string, d: string}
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
        initial: {n: 0}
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
          - {delete: c, key: input.d}
          - insert: c
            key: input.d
            values: {n: r.n + 1}
          - if: r.n == 0
            then:
              insert: b
              key: [input.d, one]
              on_conflict: ignore
              counts: {f.bonus: input.d}
          - if: r.n == 9
            then:
              insert: b
              key: [input.d, two]
              on_conflict: ignore
              counts: {f.bonus: input.d}
runtime:
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
