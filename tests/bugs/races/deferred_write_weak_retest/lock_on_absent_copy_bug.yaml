# FOR UPDATE on a copy that may be absent.
# expect shop.b/race_freedom: not_proven
topics:
  ch:
    fields: {id: string, c: string}
    identity: id
services:
  shop:
    tables:
      t:
        key: c
        columns: {addr: string}
        initial: present
      cp:
        key: c
        columns: {addr: string}
        initial: absent
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      put:
        request:
          fields: {c: string, addr: string}
          identity: c
        steps:
        - update: t
          key: input.c
          set: {addr: input.addr}
        requires: {idempotency: false}
      b:
        subscribe: ch
        steps:
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: not n
            then:
            - {return: ok}
          - {read: cp, key: input.c, for_update: true}
          - {read: t, key: input.c, as: r}
          - insert: cp
            key: input.c
            values: {addr: r.addr}
            on_conflict: update
runtime:
  operations:
    shop.put: {routing: round_robin}
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
