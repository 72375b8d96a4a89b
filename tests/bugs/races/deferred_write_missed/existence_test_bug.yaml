# expect s.a/race_freedom: not_proven
# Checkout tests that no payment row exists, and enqueues; the worker charges and inserts.
topics:
  cmd:
    fields: {id: string, o: string}
    identity: id
externals:
  psp: {idempotency: by_key}
services:
  s:
    tables:
      t: {key: o, initial: absent}
    operations:
      a:
        request:
          fields: {id: string, o: string}
          identity: id
        steps:
        - {read: t, key: input.o, as: r}
        - if: not exists(r)
          then:
            publish: cmd
            values: {id: input.id, o: input.o}
      b:
        subscribe: cmd
        steps:
        - {call: psp, key: input.id}
        - {insert: t, key: input.o, on_conflict: ignore}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
