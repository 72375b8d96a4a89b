# The test admits the status that the claim stores, so two requests charge.
# expect shop.start/race_freedom: not_proven
topics:
  commands:
    fields: {id: string, account: string}
    identity: id
  replies:
    fields: {id: string, account: string}
    identity: id
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      accounts:
        key: account
        columns:
          balance: int
          held: int
          status: [new, pending, paid, cancelled]
          owner: {optional: string}
        initial: present
      inbox:
        key: [handler, id]
        bookkeeping: true
        initial: absent
    operations:
      start:
        request:
          fields: {id: string, account: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [start, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account
              where: row.status != paid
              set: {status: pending}
              as: is_claimed
            - if: is_claimed
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      finish:
        subscribe: replies
        steps:
        - transaction:
          - insert: inbox
            key: [finish, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account
              set: {status: paid}
  payer:
    operations:
      pay:
        subscribe: commands
        steps:
        - {call: psp, key: input.id}
        - publish: replies
          values: {id: input.id, account: input.account}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.finish: {routing: round_robin, delivery: at_least_once}
    payer.pay: {routing: round_robin, delivery: at_least_once}
