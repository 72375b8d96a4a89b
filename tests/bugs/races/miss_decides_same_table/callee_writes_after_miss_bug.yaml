# A miss leads to a callee that suspends.
# expect shop.debit/race_freedom: not_proven
services:
  shop:
    tables:
      acc:
        key: a
        columns: {n: int, s: bool}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      top:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
            - update: acc
              key: input.a
              set: {n: row.n + 1, s: false}
      susp:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - update: acc
          key: input.a
          set: {s: true}
        requires: {idempotency: false}
      debit:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - update: acc
          key: input.a
          where: row.n > 0
          set: {n: row.n - 1}
          as: u
        - if: not u
          then:
          - call: shop.susp
            values: {id: input.id, a: input.a}
        requires: {idempotency: false, recoverability: false}
runtime:
  operations:
    shop.top: {routing: round_robin}
    shop.susp: {routing: round_robin}
    shop.debit: {routing: round_robin}
