topics:
  entries: {fields: {entry_id: string, account_id: string, number: sequence, amount: int}, identity: entry_id}
  balances: {fields: {entry_id: string, account_id: string, balance: int}, identity: entry_id}
externals:
  notifier: {idempotency: by_key, once_per: entry_id}
services:
  ledger:
    tables:
      accounts: {key: account_id, columns: {balance: int, last_number: int}, initial: present}
      postings: {key: entry_id, columns: {balance: int, is_notified: bool}, initial: absent}
    operations:
      post:
        subscribe: entries
        requires: {ordering: {key: account_id}, serialization: {key: account_id}}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - if: account.last_number < input.number
                then:
                  - {update: accounts, key: input.account_id, set: {balance: account.balance + input.amount, last_number: input.number}}
                  - {insert: postings, key: input.entry_id, values: {balance: account.balance + input.amount, is_notified: false}}
          - {read: postings, key: input.entry_id, as: posting}
          - if: exists(posting) and not posting.is_notified
            then:
              - {call: notifier, key: input.entry_id, values: {balance: posting.balance}}
              - transaction:
                  - {update: postings, key: input.entry_id, where: not row.is_notified, set: {is_notified: true}, as: is_first}
                  - if: is_first
                    then: {publish: balances, outbox: events, values: {entry_id: input.entry_id, account_id: input.account_id, balance: posting.balance}}
runtime:
  topics:
    entries: {ordering: {key: account_id}, publish_order: preserved}
  operations:
    ledger.post: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
