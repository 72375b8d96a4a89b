# A subscriber skips the first message, which its sibling forwards.
# Days later it forwards the resend, when the bank has forgotten the key.
# Its own inbox is permanent, but has no row for the first message.
# expect payouts.pay/idempotency: not_proven
topics:
  commands: {fields: {payout_id: string}, identity: payout_id}
  transfers: {fields: {payout_id: string}, identity: payout_id}
  express_transfers: {fields: {payout_id: string}, identity: payout_id}
externals:
  bank: {idempotency: by_key, retention: 24h, once_per: step}
  calendar: {idempotency: read_only, outcomes: [open, closed]}
services:
  payouts:
    tables:
      payouts: {key: payout_id, columns: {status: [sent, resent]}, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
          - transaction:
              - {insert: payouts, key: input.payout_id, values: {status: sent}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: commands, outbox: events, values: {payout_id: input.payout_id}}}
      resend:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
          - transaction:
              - {update: payouts, key: input.payout_id, where: row.status == sent, set: {status: resent}, as: is_mine}
              - {if: is_mine, then: {publish: commands, outbox: events, values: {payout_id: input.payout_id}}}
  express:
    tables:
      inbox: {key: payout_id, bookkeeping: true, initial: absent}
    operations:
      forward:
        subscribe: commands
        steps:
          - transaction:
              - {insert: inbox, key: input.payout_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: express_transfers, outbox: events, values: {payout_id: input.payout_id}}}
  regular:
    tables:
      inbox: {key: payout_id, bookkeeping: true, initial: absent}
    operations:
      forward:
        subscribe: commands
        steps:
          - {call: calendar, bookkeeping: true, as: day}
          - {if: day.outcome == closed, then: {return: ok}}
          - transaction:
              - {insert: inbox, key: input.payout_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: transfers, outbox: events, values: {payout_id: input.payout_id}}}
  gateway:
    operations:
      send:
        subscribe: transfers
        steps: {call: bank, key: input.payout_id, values: {payout_id: input.payout_id}}
  express_gateway:
    operations:
      send_express:
        subscribe: express_transfers
        steps: {call: bank, key: input.payout_id, values: {payout_id: input.payout_id}}
runtime:
  operations:
    payouts.pay: {routing: round_robin, retry_window: 1m}
    payouts.resend: {routing: round_robin, retry_window: 1m, start_delay: 7d}
    express.forward: {delivery: at_least_once, early_inputs: excluded, retry_window: 1m}
    regular.forward: {delivery: at_least_once, early_inputs: excluded, retry_window: 1m}
    gateway.send: {delivery: at_least_once, early_inputs: excluded, retry_window: 1h}
    express_gateway.send_express: {delivery: at_least_once, early_inputs: excluded, retry_window: 1h}
