# Account can be blocked and unblocked from outside.
# expect shop.w/race_freedom: proven
topics:
  flags:
    fields: {id: string, a: string, blocked: bool}
    identity: id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      acc:
        key: a
        columns: {blocked: bool}
        initial: present
    operations:
      w:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - {read: acc, key: input.a, as: r}
        - if: not r.blocked
          then:
          - call: psp
            key: input.id
            values: {a: input.a}
      f:
        subscribe: flags
        steps:
        - update: acc
          key: input.a
          set: {blocked: input.blocked}
        requires: {idempotency: false}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
