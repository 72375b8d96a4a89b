# The handler of the command reports its success or its failure by a call.
# expect pay.run/race_freedom: proven
topics:
  commands:
    fields: {oid: string}
    identity: oid
  replies:
    fields: {oid: string}
    identity: oid
  failures:
    fields: {oid: string}
    identity: oid
externals:
  psp:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: declined
services:
  app:
    tables:
      jobs:
        key: [oid]
        columns:
          status: [new, sending, sent, cancelled]
        initial: present
    operations:
      start:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - isolation: read_committed
          transaction:
          - update: jobs
            key: input.oid
            set: {status: sending}
            where: row.status == new
            as: won
          - if: won
            then:
            - publish: commands
              outbox: events
              values: {oid: input.oid}
      on_replies:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - update: jobs
          key: input.oid
          set: {status: sent}
          where: row.status == sending
      on_failures:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - update: jobs
          key: input.oid
          set: {status: cancelled}
          where: row.status == sending
  pay:
    tables: {}
    operations:
      run:
        subscribe: commands
        steps:
        - {call: psp, key: input.oid, as: r}
        - if: r.outcome == ok
          then:
          - call: app.on_replies
            values: {oid: input.oid}
        - if: r.outcome == declined
          then:
          - call: app.on_failures
            values: {oid: input.oid}
runtime:
  operations:
    app.start: {routing: round_robin, delivery: at_least_once}
    app.on_replies: {routing: round_robin, delivery: at_least_once}
    app.on_failures: {routing: round_robin, delivery: at_least_once}
    pay.run: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
    pay: {lock_wait: bounded, connection_loss: excluded}
