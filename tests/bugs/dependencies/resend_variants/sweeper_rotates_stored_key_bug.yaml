# The sweeper stores a new key, reads it back and resends, so the queued first command and the resend both pay.
# expect payouts.pay/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string}
    identity: [command_id]
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      payouts:
        key: [payout_id]
        columns:
          command_id: string
          status: [sent, resent]
        initial: absent
    operations:
      pay:
        request:
          fields: {payout_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - insert: payouts
            key: input.payout_id
            values: {command_id: fresh(), status: sent}
            on_conflict: ignore
            as: is_new
          - {read: payouts, key: input.payout_id, as: payout}
          - if: is_new and exists(payout)
            then:
              publish: commands
              outbox: events
              values: {command_id: payout.command_id}
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent, command_id: fresh()}
            as: is_mine
          - {read: payouts, key: input.payout_id, as: payout}
          - if: is_mine and exists(payout)
            then:
              publish: commands
              outbox: events
              values: {command_id: payout.command_id}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - {call: bank, key: input.command_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
