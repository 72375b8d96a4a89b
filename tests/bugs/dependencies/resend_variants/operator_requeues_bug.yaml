# A request returns a pending row to the dispatcher.
# expect payouts.dispatch/idempotency: not_proven
topics:
  commands:
    fields: {payout_id: string, attempt: int}
    identity: [payout_id, attempt]
externals:
  bank: {idempotency: by_key}
services:
  payouts:
    tables:
      payouts:
        key: [payout_id]
        columns:
          attempt: int
          status: [queued, sent]
        initial: {attempt: 0, status: queued}
    operations:
      dispatch:
        poll: {table: payouts, where: row.status == queued, identity: attempt}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == queued and row.attempt == input.attempt
            set: {status: sent}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {attempt: input.attempt, payout_id: input.payout_id}
      reap:
        request:
          fields: {payout_id: string}
          identity: payout_id
        steps:
        - update: payouts
          key: input.payout_id
          where: row.status == sent and row.attempt == 0
          set: {status: queued, attempt: 1}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: [input.payout_id, input.attempt]
          values: {payout_id: input.payout_id}
runtime:
  operations:
    payouts.dispatch: {routing: round_robin}
    payouts.reap: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
