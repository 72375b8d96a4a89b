# If the debit misses, the customer gets a notice, and keeps the payout.
# expect shop.start/race_freedom: not_proven
topics:
  commands:
    fields: {id: string, account: string}
    identity: id
  replies:
    fields: {id: string, account: string}
    identity: id
  refusals:
    fields: {id: string, account: string}
    identity: id
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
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
            - {read: accounts, key: input.account, for_update: true, as: seen}
            - if: seen.balance >= 1
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      debit:
        subscribe: replies
        steps:
        - transaction:
          - insert: inbox
            key: [debit, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account
              where: row.balance >= 1
              set: {balance: row.balance - 1}
              as: is_debited
            - if: not is_debited
              then:
              - publish: refusals
                outbox: events
                values: {id: input.id, account: input.account}
  payer:
    operations:
      pay:
        subscribe: commands
        steps:
        - {call: psp, key: input.id}
        - publish: replies
          values: {id: input.id, account: input.account}
      refund:
        subscribe: refusals
        steps:
        - {call: mailer, key: input.id}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.debit: {routing: round_robin, delivery: at_least_once}
    payer.pay: {routing: round_robin, delivery: at_least_once}
    payer.refund: {routing: round_robin, delivery: at_least_once}
