# The guard keeps only the latest refund, so three refunds can exceed the capture.
# expect d/invariants: disproven
externals:
  refunds: {idempotency: by_key}
  psp: {idempotency: by_key}
flows:
  d:
    key: o
    counters: [cap, back]
    invariant: row.back <= row.cap
    covers: [psp, refunds]
services:
  w:
    tables:
      a:
        key: o
        columns: {back: int, total: int}
        initial: absent
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      cap:
        request:
          fields:
            o: string
            amount:
              int: {min: 1}
          identity: [o]
        steps:
        - call: psp
          key: input.o
          counts:
            d.cap: {key: input.o, amount: input.amount}
        - insert: a
          key: input.o
          values: {back: 0, total: input.amount}
          on_conflict: ignore
      ask:
        request:
          fields:
            id: string
            o: string
            amount:
              int: {min: 1}
          identity: [id]
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: not n
            then: {return: ok}
          - update: a
            key: input.o
            where: row.back + input.amount <= row.total
            set: {back: input.amount}
            as: w
          - if: w
            then:
              publish: go
              outbox: o
              values: {id: input.id, o: input.o, amount: input.amount}
  p:
    operations:
      pay:
        subscribe: go
        steps:
        - call: refunds
          key: input.id
          counts:
            d.back: {key: input.o, amount: input.amount}
topics:
  go:
    fields:
      id: string
      o: string
      amount:
        int: {min: 1}
    identity: [id]
runtime:
  operations:
    w.cap: {routing: round_robin}
    w.ask: {routing: round_robin}
    p.pay: {routing: round_robin, delivery: at_least_once}
