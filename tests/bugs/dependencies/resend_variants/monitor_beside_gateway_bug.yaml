# A second subscriber of the commands resends each one after a timeout.
# expect monitor.watch/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
    identity: [command_id]
externals:
  bank: {idempotency: by_key}
services:
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout_id: input.payout_id}
  monitor:
    tables:
      payouts:
        key: [payout_id]
        columns:
          status: [sent, resent]
        initial: absent
    operations:
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      watch:
        subscribe: commands
        steps:
        - insert: payouts
          key: input.payout_id
          values: {status: sent}
          on_conflict: ignore
runtime:
  operations:
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    monitor.resend: {routing: round_robin}
    monitor.watch: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
