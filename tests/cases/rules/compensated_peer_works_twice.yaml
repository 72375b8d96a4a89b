# The peer undoes its increment, so a second one is no duplicate, and totals are still compared.
# expect dispatch.handle1/race_freedom: proven
topics:
  topic1:
    fields: {id: string, key: string}
    identity: id
  topic2:
    fields: {id: unique, key: string}
    identity: id
externals:
  undo: {idempotency: by_key}
  approval:
    idempotency: by_key
    outcomes: [declined]
services:
  dispatch:
    tables:
      ledgers:
        key: key
        columns: {version: int}
      accounts:
        key: key
        columns: {balance: int}
    operations:
      handle1:
        subscribe: topic1
        steps:
        - {read: ledgers, key: input.key, as: ledger}
        - update: ledgers
          key: input.key
          where: row.version == ledger.version
          set: {version: ledger.version + 1}
          as: swapped
        - {call: approval, as: approved}
        - if: approved.outcome == declined
          then:
          - {call: undo, compensates: swapped}
      handle2:
        subscribe: topic2
        steps:
        - transaction:
          - {read: accounts, key: input.key, as: value1}
          - {read: ledgers, key: input.key, as: value2, for_update: true}
          - let: {value3: value2.version + 1}
          - insert: ledgers
            key: input.key
            values: {version: 1}
            on_conflict: update
            where: value1.balance == row.version and value3 == 0
