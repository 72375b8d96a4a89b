# expect s.a/race_freedom: not_proven
# The same with a status, and a conditional mark after the charge.
topics:
  cmd:
    fields: {id: string, o: string}
    identity: id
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
        - {read: t, key: input.o, as: r}
        - if: r.st == new
          then:
            publish: cmd
            values: {id: input.id, o: input.o}
      b:
        subscribe: cmd
        steps:
        - {call: psp, key: input.id}
        - update: t
          key: input.o
          where: row.st == new
          set: {st: paid}
runtime:
  operations:
    s.a: {delivery: at_least_once, routing: round_robin}
    s.b: {delivery: at_least_once, routing: round_robin}
