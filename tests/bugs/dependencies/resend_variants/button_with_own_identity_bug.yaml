# The request has an identity of any name, and reads the amount.
# expect payouts.pay/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string, amount: int}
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
          amount: int
        initial: absent
    operations:
      pay:
        request:
          fields: {payout_id: string, amount: int}
          identity: [payout_id]
        steps:
        - transaction:
          - insert: payouts
            key: input.payout_id
            values: {status: sent, amount: input.amount}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: fresh(), payout_id: input.payout_id, amount: input.amount}
      resend:
        request:
          fields: {retry_id: string, payout_id: string}
          identity: retry_id
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == sent
            set: {status: resent}
            as: is_mine
          - {read: payouts, key: input.payout_id, as: payout}
          - if: is_mine and exists(payout)
            then:
              publish: commands
              outbox: events
              values: {command_id: input.retry_id, payout_id: input.payout_id, amount: payout.amount}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.command_id
          values: {payout_id: input.payout_id, amount: input.amount}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.resend: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
