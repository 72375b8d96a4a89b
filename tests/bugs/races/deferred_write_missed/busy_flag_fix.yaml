# A busy flag admits one payout.
# expect shop.w/race_freedom: proven
topics:
  cmds:
    fields: {id: string, a: string}
    identity: id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      acc:
        key: a
        columns: {bal: int, busy: bool}
        initial: present
      inbox:
        key: [h, id]
        initial: absent
        bookkeeping: true
    operations:
      w:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [one, input.id]
            on_conflict: ignore
            as: n
          - if: not n
            then:
            - {return: ok}
          - update: acc
            key: input.a
            where: row.bal >= 1 and not row.busy
            set: {busy: true}
            as: u
          - if: u
            then:
            - publish: cmds
              values: {id: input.id, a: input.a}
              outbox: events
      f:
        subscribe: cmds
        steps:
        - {call: psp, key: input.id}
        - transaction:
          - insert: inbox
            key: [two, input.id]
            on_conflict: ignore
            as: n
          - if: n
            then:
            - update: acc
              key: input.a
              set: {bal: row.bal - 1, busy: false}
      dep:
        request:
          fields: {id: string, a: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [three, input.id]
            on_conflict: ignore
            as: n
          - if: n
            then:
            - update: acc
              key: input.a
              set: {bal: row.bal + 1}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.dep: {routing: round_robin}
