# One handler pays and resends. Both jobs share the publish, which has a new key each time.
# expect payouts.handle/idempotency: not_proven
topics:
  actions: {fields: {request_id: string, payout_id: string, action: [pay, resend]}, identity: request_id}
  commands: {fields: {command_id: string, payout_id: string}, identity: command_id}
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      payouts: {key: payout_id, columns: {status: [new, sent, resent]}, initial: {status: new}}
    operations:
      handle:
        subscribe: actions
        steps:
          - transaction:
              - if: input.action == pay
                then: {update: payouts, key: input.payout_id, where: row.status == new, set: {status: sent}, as: is_mine}
                else: {update: payouts, key: input.payout_id, where: row.status == sent, set: {status: resent}, as: is_mine}
              - if: is_mine
                then: {publish: commands, outbox: events, values: {command_id: fresh(), payout_id: input.payout_id}}
  gateway:
    operations:
      send:
        subscribe: commands
        steps: {call: bank, key: input.command_id, values: {payout_id: input.payout_id}}
runtime:
  operations:
    payouts.handle: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
