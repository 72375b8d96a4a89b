# Snapshot is taken before the lock.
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
        initial: present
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
          - {read: inbox, key: input.id, as: s}
          - if: exists(s)
            then:
            - {return: ok}
          - {insert: inbox, key: input.id}
          - {read: cp, key: input.c, for_update: true}
          - {read: t, key: input.c, as: r}
          - update: cp
            key: input.c
            set: {addr: r.addr}
          isolation: mysql_repeatable_read
runtime:
  operations:
    shop.put: {routing: round_robin}
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
