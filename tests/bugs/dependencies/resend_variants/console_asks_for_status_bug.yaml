# A request to another service asks for the status, and resends under another identifier.
# expect payouts.pay/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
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
            values: {status: sent}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id}
      get_status:
        request:
          fields: {payout_id: string}
          identity: payout_id
        steps:
        - {read: payouts, key: input.payout_id, as: payout}
        - if: payout.status == sent
          then: {return: pending}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout_id: input.payout_id}
  monitor:
    operations:
      check:
        request:
          fields: {payout_id: string}
          identity: payout_id
        steps:
        - call: payouts.get_status
          values: {payout_id: input.payout_id}
          as: answer
        - if: answer.outcome == pending
          then:
            publish: commands
            values: {command_id: input.payout_id, payout_id: input.payout_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.get_status: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    monitor.check: {routing: round_robin}
