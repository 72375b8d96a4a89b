# One key guards the bonus at both values of two counters, whose skips have too many cases.
# expect f/invariants: proven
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
        columns: {n: int, m: int}
        initial: {n: 0, m: 0}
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
            set: {n: row.n + 1, m: row.m + 2}
          - if: r.n == 0
            then:
              insert: b
              key: [input.d, one]
              on_conflict: ignore
              counts: {f.bonus: input.d}
          - if: r.m - r.n == 9
            then:
              insert: b
              key: [input.d, one]
              on_conflict: ignore
              counts: {f.bonus: input.d}
runtime:
  operations:
    s.h: {delivery: at_least_once, routing: round_robin}
