# Correct counterpart of: On an ordered topic, a requeued delta falls below the high-water mark.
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
    operations:
      post:
        subscribe: post_events
        steps:
        - update: accounts
          key: input.account_id
          where: row.seq < input.seq
          set: {balance: row.balance + input.amount, seq: input.seq}
runtime:
  operations:
    app.post:
      routing: {key: account_id}
      delivery: at_least_once
      after_failure: block
      early_inputs: excluded
      pool: workers
  topics:
    post_events:
      ordering: {key: account_id}
      publish_order: preserved
  services:
    app: {lock_wait: bounded, connection_loss: possible}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
