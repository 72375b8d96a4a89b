# Control: the handler compares the balance itself.
# expect shop.withdraw/race_freedom: disproven
topics:
  withdrawals:
    fields: {event_id: string, account_id: string, amount: int}
    identity: event_id
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      withdraw:
        subscribe: withdrawals
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - {read: accounts, key: input.account_id, as: account}
          - if: account.balance < input.amount
            then:
            - {return: refused}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance - input.amount}
runtime:
  operations:
    shop.withdraw: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
