# A callee sends the command, and its reply debits.
# expect shop.start/race_freedom: not_proven
topics:
  replies:
    fields: {id: string, account: string}
    identity: id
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
              - call: gateway.send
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
              set: {balance: row.balance - 1}
  gateway:
    operations:
      send:
        request:
          fields: {id: string, account: string}
          identity: id
        steps:
        - publish: replies
          values: {id: input.id, account: input.account}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.debit: {routing: round_robin, delivery: at_least_once}
    gateway.send: {routing: round_robin}
