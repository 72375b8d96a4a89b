# Faulty: A sweeper resends a command under a new ID while the first is in flight.
# expect app.create/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
    identity: [command_id]
  confirmed_events:
    fields: {payout_id: string}
    identity: [payout_id]
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      payouts:
        key: [payout_id]
        columns:
          status: [sent, resent, done]
        initial: absent
    operations:
      create:
        request:
          fields: {payout_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - insert: payouts
            key: input.payout_id
            values: {status: sent}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent}
            as: won
          - if: won
            then:
            - publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      confirmed:
        subscribe: confirmed_events
        steps:
        - update: payouts
          key: input.payout_id
          set: {status: done}
  bank:
    tables: {}
    operations:
      pay:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout: input.payout_id}
runtime:
  operations:
    app.create: {routing: round_robin, delivery: at_least_once}
    app.resend: {routing: round_robin}
    app.confirmed: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    bank.pay: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    commands: {ordering: none}
    confirmed_events: {ordering: none}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    bank: {lock_wait: bounded, connection_loss: possible}
