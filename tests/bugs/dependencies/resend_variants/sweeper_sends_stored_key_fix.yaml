# The sweeper sends the stored identifier.
# expect payouts.pay/idempotency: proven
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
          status: [sent, resent]
          command_id: string
        initial: absent
    operations:
      pay:
        request:
          fields: {payout_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - let: {id: fresh()}
          - insert: payouts
            key: input.payout_id
            values: {status: sent, command_id: id}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: id}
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
              values: {command_id: input.command_id}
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
