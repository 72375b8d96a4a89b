# Correct counterpart of: A high-water mark drops deltas that arrive out of order.
# expect app.post/recoverability: proven
topics:
  post_events:
    fields:
      event_id: string
      account_id: string
      seq: sequence
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  app:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int, seq: int}
        initial: {seq: 0}
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      post:
        subscribe: post_events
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
    app.post: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    post_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
