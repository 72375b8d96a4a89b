# expect s.a/race_freedom: not_proven
# Balance is tested, the payout is sent, and the debit comes with the reply two topics later.
topics:
  cmd:
    fields: {id: string, c: string}
    identity: id
  done:
    fields: {id: string, c: string}
    identity: id
  a_events:
    fields: {id: string, c: string}
    identity: id
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      t:
        key: c
        columns: {b: int}
        initial: present
      ib:
        key: [k, id]
        bookkeeping: true
        initial: absent
    operations:
      a:
        subscribe: a_events
        steps:
        - transaction:
          - insert: ib
            key: [a, input.id]
            on_conflict: ignore
            as: w
          - {read: t, key: input.c, for_update: true, as: r}
          - if: w and r.b >= 1
            then:
              publish: cmd
              outbox: x
              values: {id: input.id, c: input.c}
      b:
        subscribe: done
        steps:
        - transaction:
          - insert: ib
            key: [b, input.id]
            on_conflict: ignore
            as: w
          - if: w
            then:
              update: t
              key: input.c
              set: {b: row.b - 1}
  p:
    operations:
      pay:
        subscribe: cmd
        steps:
        - {call: psp, key: input.id}
        - publish: done
          values: {id: input.id, c: input.c}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    p.pay: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
