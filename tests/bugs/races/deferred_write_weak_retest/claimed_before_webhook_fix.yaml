# Checkout claims; the webhook finishes.
# expect shop.w/race_freedom: proven
topics:
  hooks:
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
          st: [new, pending, paid]
          owner: string
        initial: present
    operations:
      w:
        request:
          fields: {id: string, o: string}
          identity: id
        steps:
        - update: orders
          key: input.o
          where: row.st == new
          set: {st: pending, owner: input.id}
          bookkeeping: true
        - {read: orders, key: input.o, as: r}
        - if: r.owner == input.id
          then:
          - call: psp
            key: input.id
            values: {o: input.o}
      f:
        subscribe: hooks
        steps:
        - update: orders
          key: input.o
          where: row.st == pending
          set: {st: paid}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
