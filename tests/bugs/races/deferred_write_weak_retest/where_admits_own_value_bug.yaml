# The worker's where tests another value.
# expect shop.w/race_freedom: not_proven
topics:
  cmds:
    fields: {id: string, o: string}
    identity: id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: o
        columns:
          st: [new, paid, cancelled]
        initial: present
    operations:
      w:
        request:
          fields: {id: string, o: string}
          identity: id
        steps:
        - {read: orders, key: input.o, as: r}
        - if: r.st == new
          then:
          - publish: cmds
            values: {id: input.id, o: input.o}
      f:
        subscribe: cmds
        steps:
        - transaction:
          - update: orders
            key: input.o
            where: row.st != cancelled
            set: {st: paid}
            as: u
          - if: u
            then:
            - {call: psp, key: input.id}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
