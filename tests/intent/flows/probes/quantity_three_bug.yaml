# The guard ignores the amount, so the third reservation of 40 passes the limit of 100.
# expect stock/invariants: not_proven
topics:
  t:
    fields: {r: string, s: string, a: int}
    identity: [r]
externals:
  w: {idempotency: by_key}
flows:
  stock: {key: s, counters: n, invariant: row.n <= 100, covers: w}
services:
  a:
    tables:
      seen: {key: r, bookkeeping: true, initial: absent}
      st:
        key: s
        columns: {left: int}
        initial: {left: 100}
    operations:
      take:
        request:
          fields:
            r: string
            s: string
            a:
              int: {min: 1, max: 40}
          identity: r
        steps:
        - use: run_once
          arguments:
            inbox: seen
            message_id: input.r
            body:
            - update: st
              key: input.s
              where: row.left > 0
              set: {left: row.left - input.a}
              as: w
            - if: w
              then:
                publish: t
                outbox: e
                values: {r: input.r, s: input.s, a: input.a}
  b:
    operations:
      go:
        subscribe: t
        steps:
        - call: w
          key: input.r
          counts:
            stock.n: {key: input.s, amount: input.a}
runtime:
  operations:
    b.go: {delivery: at_least_once}
procedures:
  run_once:
    description: 'An inbox. Runs `body` in the transaction that records `message_id`, unless that is recorded. `inbox` has `bookkeeping: true`.
      `body` holds writes, and publishes through an outbox.'
    parameters: {inbox: table, message_id: value, body: steps}
    steps:
    - transaction:
      - {insert: inbox, key: message_id, on_conflict: ignore, as: is_first}
      - if: is_first
        then: {use: body}
