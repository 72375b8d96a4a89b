# The row is locked from the read to the write.
# expect shop.withdraw/race_freedom: proven
topics:
  withdrawals:
    fields: {event_id: string, account_id: string, amount: int}
    identity: event_id
externals:
  rules:
    idempotency: read_only
    outcomes: [ok, refused]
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
          - {read: accounts, key: input.account_id, for_update: true, as: account}
          - call: rules
            key: input.account_id
            values: {balance: account.balance, amount: input.amount}
            as: decision
          - if: decision.outcome == refused
            then:
            - {return: refused}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance - input.amount}
runtime:
  operations:
    shop.withdraw: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
