# The row of the inbox has expired when the resend arrives.
# expect payouts.pay/idempotency: not_proven
topics:
  commands:
    fields: {command_id: string, payout_id: string}
    identity: [command_id]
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
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true, retention: 24h}
      wallets:
        key: id
        columns: {balance: int}
        initial: present
    operations:
      send:
        subscribe: commands
        steps:
        - transaction:
          - {insert: inbox, key: input.command_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: wallets
              key: input.payout_id
              set: {balance: row.balance + 1}
runtime:
  operations:
    payouts.pay: {routing: round_robin, retry_window: 1m}
    payouts.resend: {routing: round_robin, retry_window: 7d}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded, retry_window: 1h}
