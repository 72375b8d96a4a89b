# Poller only publishes, subscriber cancels a paid order.
# expect shop.sweep/race_freedom: not_proven
topics:
  expired:
    fields: {o: string}
    identity: o
services:
  shop:
    tables:
      orders:
        key: o
        columns:
          st: [new, paid, cancelled]
        initial: present
    operations:
      sweep:
        poll: {table: orders, where: row.st == new and expired()}
        steps:
        - publish: expired
          values: {o: input.o}
        requires: {recoverability: false}
      cancel:
        subscribe: expired
        steps:
        - update: orders
          key: input.o
          set: {st: cancelled}
      pay:
        request:
          fields: {o: string}
          identity: o
        steps:
        - update: orders
          key: input.o
          where: row.st == new
          set: {st: paid}
runtime:
  operations:
    shop.sweep: {routing: round_robin}
    shop.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pay: {routing: round_robin}
