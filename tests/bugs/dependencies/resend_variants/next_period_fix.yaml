# The next period is a name of `once_per`, so it is other work.
# expect payouts.dispatch/idempotency: proven
topics:
  commands:
    fields: {payout_id: string, period: int}
    identity: [payout_id, period]
externals:
  bank: {idempotency: by_key, once_per: [payout_id, period]}
services:
  payouts:
    tables:
      payouts:
        key: [payout_id]
        columns:
          period: int
          status: [queued, sent]
        initial: {period: 0, status: queued}
    operations:
      dispatch:
        poll: {table: payouts, where: row.status == queued, identity: period}
        steps:
        - transaction:
          - update: payouts
            key: input.payout_id
            where: row.status == queued and row.period == input.period
            set: {status: sent}
            as: is_mine
          - if: is_mine
            then:
              publish: commands
              outbox: events
              values: {period: input.period, payout_id: input.payout_id}
      reap:
        poll: {table: payouts, where: row.status == sent and row.period == 0 and expired()}
        steps:
        - update: payouts
          key: input.payout_id
          where: row.status == sent and row.period == 0
          set: {status: queued, period: row.period + 1}
  gateway:
    operations:
      send:
        subscribe: commands
        steps:
        - call: bank
          key: [input.payout_id, input.period]
          values: {payout_id: input.payout_id, period: input.period}
runtime:
  operations:
    payouts.dispatch: {routing: round_robin}
    payouts.reap: {routing: round_robin}
    gateway.send: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
