topics:
  deposits:
    fields: {event_id: string, account_id: string, amount: int}
    identity: event_id
services:
  ledger:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: event_id, bookkeeping: true, unique: false}
    operations:
      deposit:
        subscribe: deposits
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - update: accounts
                    key: input.account_id
                    set: {balance: row.balance + input.amount}
runtime:
  operations:
    ledger.deposit: {delivery: at_least_once, routing: round_robin}
