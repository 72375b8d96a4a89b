# An account without entries is closed while a job still has to insert one.
# expect shop.start/race_freedom: not_proven
topics:
  commands:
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
      entries:
        key: [account, id]
        initial: absent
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
            - if: seen.status == new
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      add:
        subscribe: commands
        steps:
        - insert: entries
          key: [input.account, input.id]
          on_conflict: ignore
      close:
        request:
          fields: {id: string, account: string}
          identity: id
        steps:
        - transaction:
          - insert: inbox
            key: [close, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {read: accounts, key: input.account, for_update: true}
            - {read: entries, prefix: input.account, as: seen}
            - if: seen.count == 0
              then:
              - update: accounts
                key: input.account
                set: {status: cancelled}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.add: {routing: round_robin, delivery: at_least_once}
    shop.close: {routing: round_robin}
