# Faulty: A high-water mark drops deltas that arrive out of order.
# expect app.post/recoverability: not_proven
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
    operations:
      post:
        subscribe: post_events
        steps:
        - transaction:
          - update: accounts
            key: input.account_id
            where: row.seq < input.seq
            set: {balance: row.balance + input.amount, seq: input.seq}
runtime:
  operations:
    app.post: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    post_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
