# A new balance passes through an entry and a message.
# expect shop.top_up/race_freedom: not_proven
topics:
  balances:
    fields: {entry_id: string, account_id: string, balance: int}
    identity: entry_id
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      entries:
        key: entry_id
        columns: {account_id: string, balance: int, is_sent: bool}
        initial: absent
      inbox: {key: entry_id, initial: absent, bookkeeping: true}
    operations:
      top_up:
        request:
          fields: {entry_id: string, account_id: string, amount: int}
          identity: entry_id
        steps:
        - {read: accounts, key: input.account_id, as: account}
        - insert: entries
          key: input.entry_id
          values: {account_id: input.account_id, balance: account.balance + input.amount, is_sent: false}
          on_conflict: ignore
      relay:
        poll: {table: entries, where: not row.is_sent}
        steps:
        - publish: balances
          values: {entry_id: input.entry_id, account_id: input.account_id, balance: input.balance}
        - update: entries
          key: input.entry_id
          set: {is_sent: true}
      apply:
        subscribe: balances
        steps:
        - transaction:
          - {insert: inbox, key: input.entry_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: input.balance}
runtime:
  operations:
    shop.top_up: {routing: round_robin}
    shop.relay: {routing: round_robin}
    shop.apply: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
