# An authorization tests the balance and holds nothing, and a later request debits.
# expect shop.start/race_freedom: not_proven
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
      holds:
        key: id
        columns: {account: string, is_captured: bool}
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
            - if: seen.balance >= 1
              then:
              - insert: holds
                key: input.id
                values: {account: input.account, is_captured: false}
      capture:
        request:
          fields: {id: string, account: string}
          identity: id
        steps:
        - transaction:
          - {read: holds, key: input.id, for_update: true, as: hold}
          - if: exists(hold) and not hold.is_captured
            then:
            - update: holds
              key: input.id
              set: {is_captured: true}
            - update: accounts
              key: hold.account
              set: {balance: row.balance - 1}
runtime:
  operations:
    shop.start: {routing: round_robin}
    shop.capture: {routing: round_robin}
