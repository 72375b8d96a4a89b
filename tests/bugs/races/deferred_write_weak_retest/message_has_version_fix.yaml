# Enricher sends the version.
# expect shop.b/race_freedom: proven
topics:
  ch:
    fields: {id: string, c: string}
    identity: id
  full:
    fields: {id: string, c: string, addr: string, v: int}
    identity: id
services:
  shop:
    tables:
      t:
        key: c
        columns: {addr: string, v: int}
        initial: present
    operations:
      put:
        request:
          fields: {c: string, addr: string, s: sequence}
          identity: c
        steps:
        - update: t
          key: input.c
          where: row.v < input.s
          set: {addr: input.addr, v: input.s}
      b:
        subscribe: ch
        steps:
        - {read: t, key: input.c, as: r}
        - publish: full
          values: {id: fresh(), c: input.c, addr: r.addr, v: r.v}
        requires: {idempotency: false}
  idx:
    tables:
      cp:
        key: c
        columns: {addr: string, v: int}
        initial: present
    operations:
      put:
        subscribe: full
        steps:
        - update: cp
          key: input.c
          where: row.v < input.v
          set: {addr: input.addr, v: input.v}
runtime:
  operations:
    shop.put: {routing: round_robin}
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    idx.put: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
