# Correct counterpart of: The inbox key is the account and the amount.
# expect app.deposit/recoverability: proven
topics:
  deposit_events:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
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
      deposit:
        subscribe: deposit_events
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    app.deposit: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    deposit_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
