# Each message follows the increment that pays for its decrement.
# expect s.use/invariants: not_disproven
topics:
  spent:
    fields: {id: string, acct: string}
    identity: [id]
services:
  s:
    tables:
      a:
        key: acct
        columns: {n: int}
        initial: {n: 0}
        invariant: row.n >= 0
      seen: {key: id, initial: absent, bookkeeping: true}
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      buy:
        request:
          fields: {id: string, acct: string}
          identity: [id]
        steps:
        - transaction:
          - {insert: seen, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
              update: a
              key: input.acct
              set: {n: row.n + 1}
        - publish: spent
          values: {id: input.id, acct: input.acct}
      use:
        subscribe: spent
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
              update: a
              key: input.acct
              set: {n: row.n - 1}
runtime:
  operations:
    s.buy: {routing: round_robin}
    s.use: {routing: round_robin, delivery: at_least_once}
