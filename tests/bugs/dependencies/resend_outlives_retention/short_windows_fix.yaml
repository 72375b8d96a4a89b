# All windows together are shorter than the retention.
# expect payouts.pay/idempotency: proven
# expect gateway.send/idempotency: proven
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
              values: {command_id: input.payout_id, payout_id: input.payout_id}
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
    payouts.resend: {routing: round_robin, start_delay: 10m, retry_window: 1h}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded, retry_window: 1h}
