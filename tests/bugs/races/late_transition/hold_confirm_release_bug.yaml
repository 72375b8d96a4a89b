# A cancellation can also release the hold, during the charge.
# expect pay.run/race_freedom: not_proven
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
        initial: absent
    operations:
      hold:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - insert: jobs
          key: input.oid
          values: {status: sending}
          on_conflict: ignore
      confirm:
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - update: jobs
          key: input.oid
          set: {status: sent}
          where: row.status == sending
      release:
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
        request:
          fields: {oid: string}
          identity: oid
        steps:
        - call: app.hold
          values: {oid: input.oid}
        - {call: psp, key: input.oid, as: r}
        - if: r.outcome == ok
          then:
          - call: app.confirm
            values: {oid: input.oid}
          else:
          - call: app.release
            values: {oid: input.oid}
      cancel:
        request:
          fields: {oid: string}
          identity: oid
        steps:
          call: app.release
          values: {oid: input.oid}
runtime:
  operations:
    app.hold: {routing: round_robin, delivery: at_least_once}
    app.confirm: {routing: round_robin, delivery: at_least_once}
    app.release: {routing: round_robin, delivery: at_least_once}
    pay.run: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
    pay: {lock_wait: bounded, connection_loss: excluded}
