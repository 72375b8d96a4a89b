# A claim that the worker releases before the debit.
# expect shop.w/race_freedom: not_proven
topics:
  cmds:
    fields: {id: string, a: string}
    identity: id
  done:
    fields: {id: string, a: string}
    identity: id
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
        - transaction:
          - insert: inbox
            key: [two, input.id]
            on_conflict: ignore
            as: n
          - if: n
            then:
            - update: acc
              key: input.a
              set: {busy: false}
            - publish: done
              values: {id: input.id, a: input.a}
              outbox: events
      g:
        subscribe: done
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
              set: {bal: row.bal - 1}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.g: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
