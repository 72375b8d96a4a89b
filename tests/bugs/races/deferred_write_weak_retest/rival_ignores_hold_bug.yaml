# A rival ignores the held amount.
# expect shop.w/race_freedom: not_proven
topics:
  cmds:
    fields: {id: string, a: string}
    identity: id
services:
  shop:
    tables:
      acc:
        key: a
        columns: {bal: int, held: int}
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
            where: row.bal - row.held >= 1
            set: {held: row.held + 1}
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
              set: {bal: row.bal - 1, held: row.held - 1}
      fee:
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
              where: row.bal >= 1
              set: {bal: row.bal - 1}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.f: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.fee: {routing: round_robin}
