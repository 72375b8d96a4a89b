# The job retests only that it is not cancelled yet.
# expect shop.w/race_freedom: not_proven
topics:
  cmds:
    fields: {o: string}
    identity: o
services:
  shop:
    tables:
      orders:
        key: o
        columns:
          st: [new, shipped, cancelled]
        initial: present
    operations:
      w:
        request:
          fields: {o: string}
          identity: o
        steps:
        - {read: orders, key: input.o, as: r}
        - if: r.st == new
          then:
          - publish: cmds
            values: {o: input.o}
      f:
        subscribe: cmds
        steps:
        - update: orders
          key: input.o
          where: row.st != cancelled
          set: {st: cancelled}
      ship:
        request:
          fields: {o: string}
          identity: o
        steps:
        - update: orders
          key: input.o
          where: row.st == new
          set: {st: shipped}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin}
