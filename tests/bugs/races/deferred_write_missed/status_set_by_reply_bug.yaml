# expect s.a/race_freedom: not_proven
# Checkout tests the status and sends a charge command; only the reply sets the status. Two clicks charge twice.
topics:
  cmd:
    fields: {id: string, o: string}
    identity: id
  ship:
    fields: {o: string}
    identity: o
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      t:
        key: o
        columns:
          st: [new, paid]
        initial: present
    operations:
      a:
        request:
          fields: {id: string, o: string}
          identity: id
        steps:
        - transaction:
          - {read: t, key: input.o, for_update: true, as: r}
          - if: r.st == new
            then:
              publish: cmd
              outbox: x
              values: {id: input.id, o: input.o}
      b:
        subscribe: ship
        steps:
        - update: t
          key: input.o
          set: {st: paid}
  p:
    operations:
      pay:
        subscribe: cmd
        steps:
        - {call: psp, key: input.id}
        - publish: ship
          values: {o: input.o}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    p.pay: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
