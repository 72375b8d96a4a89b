# Correct counterpart of: The key is the account and the amount, so a second equal withdrawal is debited and not paid.
# expect app.withdraw/recoverability: proven
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      withdraw:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - call: bank
          key: input.request_id
          values: {account: input.account_id, amount: input.amount}
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance - input.amount}
runtime:
  operations:
    app.withdraw: {routing: round_robin, delivery: at_least_once}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
