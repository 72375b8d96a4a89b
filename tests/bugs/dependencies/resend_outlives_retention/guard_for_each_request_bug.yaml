# The guard is for each request, so two requests send one identity any time apart.
# expect gateway.send/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
    identity: [command_id]
externals:
  bank: {idempotency: by_key, retention: 24h}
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
          fields: {request_id: string, payout_id: string}
          identity: request_id
        steps:
        - transaction:
          - insert: payouts
            key: input.request_id
            values: {status: sent}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              publish: commands
              outbox: events
              values: {command_id: input.payout_id, payout_id: input.payout_id}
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
    payouts.pay: {routing: round_robin, retry_window: 1m}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded, retry_window: 1h}
