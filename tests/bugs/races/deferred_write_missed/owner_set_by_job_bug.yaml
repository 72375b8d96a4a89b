# Two requests see no owner, and the second job replaces the first owner.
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
            - if: seen.owner == null
              then:
              - publish: commands
                outbox: events
                values: {id: input.id, account: input.account}
      assign:
        subscribe: commands
        steps:
        - transaction:
          - insert: inbox
            key: [assign, input.id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.account
              set: {owner: input.id}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.assign: {routing: round_robin, delivery: at_least_once}
