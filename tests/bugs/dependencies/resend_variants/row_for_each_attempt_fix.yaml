# The provider key is the payout.
# expect payouts.dispatch/idempotency: proven
topics:
  commands:
    fields: {payout_id: string, attempt: string}
    identity: [payout_id, attempt]
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      payouts:
        key: [payout_id, attempt]
        columns:
          status: [queued, sent, resent]
        initial: absent
    operations:
      pay:
        request:
          fields: {payout_id: string}
          identity: payout_id
        steps:
        - insert: payouts
          key: [input.payout_id, one]
          values: {status: queued}
          on_conflict: ignore
      dispatch:
        poll: {table: payouts, where: row.status == queued}
        steps:
        - transaction:
          - update: payouts
            key: [input.payout_id, input.attempt]
            where: row.status == queued
            set: {status: sent}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {payout_id: input.payout_id, attempt: input.attempt}
      reap:
        poll: {table: payouts, where: row.status == sent and expired()}
        steps:
        - transaction:
          - update: payouts
            key: [input.payout_id, input.attempt]
            set: {status: resent}
          - insert: payouts
            key: [input.payout_id, two]
            values: {status: queued}
            on_conflict: ignore
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: input.payout_id
          values: {payout_id: input.payout_id}
runtime:
  operations:
    payouts.pay: {routing: round_robin}
    payouts.dispatch: {routing: round_robin}
    payouts.reap: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
