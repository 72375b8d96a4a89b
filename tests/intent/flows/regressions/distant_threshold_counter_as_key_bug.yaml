# The row of a distant value of the counter pays a second bonus.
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
      hist:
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
            set: {n: row.n + 1}
          - insert: hist
            key: [input.d, r.n + 1]
            on_conflict: ignore
          - read: hist
            key: [input.d, 10]
            as: z
          - if: r.n == 0
            then:
              insert: b
              key: [input.d, one]
              on_conflict: ignore
              counts: {f.bonus: input.d}
          - if: exists(z)
            then:
              insert: b
              key: [input.d, two]
              on_conflict: ignore
              counts: {f.bonus: input.d}
runtime:
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
