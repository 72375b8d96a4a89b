# The inbox key is the account, so the second deposit is dropped.
# expect shop.deposit/recoverability: not_proven
topics:
  deposits:
    fields: {event_id: string, account_id: string, amount: int}
    identity: event_id
services:
  shop:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
    operations:
      deposit:
        subscribe: deposits
        steps:
        - transaction:
          - {insert: inbox, key: input.account_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.deposit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
