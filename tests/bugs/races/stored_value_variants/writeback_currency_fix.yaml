# The message has the amount, and the receiver increments.
# expect shop.top_up/race_freedom: proven
topics:
  balances:
    fields: {entry_id: string, account_id: string, currency: string, balance: int}
    identity: entry_id
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int, currency: string}
        initial: present
      requests: {key: entry_id, initial: absent, bookkeeping: true}
      inbox: {key: entry_id, initial: absent, bookkeeping: true}
    operations:
      top_up:
        request:
          fields: {entry_id: string, account_id: string, currency: string, amount: int}
          identity: entry_id
        steps:
        - transaction:
          - {insert: requests, key: input.entry_id, on_conflict: ignore, as: is_new}
          - {read: accounts, key: input.account_id, as: account}
          - if: is_new
            then:
            - publish: balances
              values: {entry_id: input.entry_id, account_id: input.account_id, currency: input.currency, balance: input.amount}
              outbox: events
      apply:
        subscribe: balances
        steps:
        - transaction:
          - {insert: inbox, key: input.entry_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              where: row.currency == input.currency
              set: {balance: row.balance + input.balance}
runtime:
  operations:
    shop.top_up: {routing: round_robin}
    shop.apply: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
