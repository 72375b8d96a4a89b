# One subscriber tests, another of the same message debits.
# expect shop.w/race_freedom: not_proven
topics:
  ev:
    fields: {id: string, a: string}
    identity: id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      acc:
        key: a
        columns: {bal: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      w:
        subscribe: ev
        steps:
        - {read: acc, key: input.a, as: r}
        - if: r.bal >= 1
          then:
          - call: psp
            key: input.id
            values: {a: input.a}
      f:
        subscribe: ev
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
            - update: acc
              key: input.a
              set: {bal: row.bal - 1}
runtime:
  operations:
    shop.w: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
