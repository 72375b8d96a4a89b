# Thin event, provider is the source.
# expect shop.b/race_freedom: not_proven
topics:
  ch:
    fields: {id: string, c: string}
    identity: id
externals:
  crm: {idempotency: read_only}
services:
  shop:
    tables:
      cp:
        key: c
        columns: {addr: string}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      b:
        subscribe: ch
        steps:
        - call: crm
          values: {c: input.c}
          as: q
        - transaction:
          - {insert: inbox, key: input.id, on_conflict: ignore, as: n}
          - if: n
            then:
            - update: cp
              key: input.c
              set: {addr: q.addr}
runtime:
  operations:
    shop.b: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
