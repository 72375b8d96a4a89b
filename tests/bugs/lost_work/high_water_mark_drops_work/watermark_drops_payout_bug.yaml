# Faulty: A high-water mark skips the payout of a retried message.
# expect app.payout/recoverability: not_proven
topics:
  payout_events:
    fields: {payout_id: string, account_id: string, seq: sequence}
    identity: [payout_id]
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      cursors:
        key: [account_id]
        columns: {seq: int}
        initial: {seq: 0}
        bookkeeping: true
    operations:
      payout:
        subscribe: payout_events
        steps:
        - {read: cursors, key: input.account_id, as: c}
        - if: input.seq <= c.seq
          then:
          - {return: duplicate}
        - {call: bank, key: input.payout_id}
        - update: cursors
          key: input.account_id
          where: row.seq < input.seq
          set: {seq: input.seq}
runtime:
  operations:
    app.payout:
      routing: {key: account_id}
      delivery: at_least_once
      after_failure: requeue
      early_inputs: excluded
      pool: workers
  topics:
    payout_events:
      ordering: {key: account_id}
      publish_order: preserved
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
