# One update claims the payment and its resend, which has a new identifier.
# expect payouts.handle/idempotency: not_proven
topics:
  payout_events:
    fields: {event_id: string, payout_id: string, kind: [pay, resend]}
    identity: event_id
  commands: {fields: {command_id: string, payout_id: string}, identity: command_id}
externals:
  bank: {idempotency: by_key, once_per: step}
runtime:
  operations:
    payouts.handle: {delivery: at_least_once, early_inputs: excluded}
    gateway.send: {delivery: at_least_once}
services:
  payouts:
    tables:
      payouts: {key: payout_id, columns: {status: [new, sent, resent]}, initial: {status: new}}
      history: {key: [payout_id, action], initial: absent}
    operations:
      handle:
        subscribe: payout_events
        steps:
          - if: input.kind == resend
            then: {let: {previous: sent, next: resent}}
            else: {let: {previous: new, next: sent}}
          - if: input.kind == resend
            then: {insert: history, key: [input.payout_id, resend], on_conflict: ignore}
            else: {insert: history, key: [input.payout_id, pay], on_conflict: ignore}
          - transaction:
              - update: payouts
                key: input.payout_id
                where: row.status == new and input.kind == pay or row.status == sent and input.kind == resend and expired()
                set: {status: next}
                as: is_mine
              - {if: is_mine, then: {publish: commands, outbox: events, values: {command_id: fresh(), payout_id: input.payout_id}}}
  gateway:
    operations:
      send:
        subscribe: commands
        steps: {call: bank, key: input.command_id, values: {payout_id: input.payout_id}}
