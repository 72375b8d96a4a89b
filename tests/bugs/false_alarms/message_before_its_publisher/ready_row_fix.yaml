# The message follows the update that makes the row ready, so the subscriber never misses.
# expect s.tell/recoverability: not_disproven
topics:
  made:
    fields: {o: string}
    identity: [o]
externals:
  mail: {idempotency: by_key, once_per: o}
services:
  s:
    tables:
      orders:
        key: o
        columns: {ready: bool, n: int}
        initial: {ready: false}
    operations:
      make:
        request:
          fields: {o: string}
          identity: [o]
        steps:
        - update: orders
          key: input.o
          set: {ready: true}
        - publish: made
          values: {o: input.o}
      tell:
        subscribe: made
        steps:
        - update: orders
          key: input.o
          where: row.ready
          set: {n: 1}
          as: w
        - if: w
          then: {call: mail, key: input.o}
runtime:
  operations:
    s.make: {routing: round_robin}
    s.tell: {routing: round_robin, delivery: at_least_once}
