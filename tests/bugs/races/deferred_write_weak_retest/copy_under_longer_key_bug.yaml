# Copy under a longer key.
# expect shop.b/race_freedom: not_proven
topics:
  ch:
    fields: {id: string, c: string, u: string}
    identity: id
services:
  shop:
    tables:
      t:
        key: c
        columns: {name: string}
        initial: present
      cp:
        key: [u, c]
        columns: {name: string}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      put:
        request:
          fields: {c: string, name: string}
          identity: c
        steps:
        - update: t
          key: input.c
          set: {name: input.name}
        requires: {idempotency: false}
      b:
        subscribe: ch
        steps:
        - {read: t, key: input.c, as: r}
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
            - update: cp
              key: [input.u, input.c]
              set: {name: r.name}
runtime:
  operations:
    shop.put: {routing: round_robin}
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
