# A report of a failure from outside the model leads to the second command.
# expect payouts.pay/idempotency: proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
    identity: [command_id]
  reports:
    fields:
      payout_id: string
      status: [paid, failed]
    identity: payout_id
externals:
  bank: {idempotency: by_key, once_per: command_id}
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
      resend:
        subscribe: reports
        steps:
        - if: input.status != failed
          then: {return: ok}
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
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout_id: input.payout_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
