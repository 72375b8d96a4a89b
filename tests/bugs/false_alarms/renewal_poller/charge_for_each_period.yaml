# A poller advances the period of a subscription, and each period is charged under its own key.
# expected failure: the search of several services does not bound the periods of a row
# expect renewal/invariants: proven
topics:
  periods: {fields: {subscription_id: string, period: int}, identity: [subscription_id, period]}
externals:
  psp: {idempotency: by_key}
flows:
  renewal: {key: [subscription_id, period], counters: charged, invariant: row.charged <= 1, covers: psp}
services:
  subscriptions:
    tables:
      subscriptions: {key: subscription_id, columns: {period: int}, initial: {period: 0}}
    operations:
      renew:
        poll: {table: subscriptions, where: expired(), identity: period}
        steps:
          - transaction:
              - {update: subscriptions, key: input.subscription_id, where: row.period == input.period, set: {period: row.period + 1}, as: is_due}
              - {if: is_due, then: {publish: periods, outbox: jobs, values: {subscription_id: input.subscription_id, period: input.period}}}
  payments:
    operations:
      charge:
        subscribe: periods
        steps:
          - {call: psp, key: [input.subscription_id, input.period], counts: {renewal.charged: [input.subscription_id, input.period]}}
runtime:
  operations:
    subscriptions.renew: {routing: round_robin}
    payments.charge: {delivery: at_least_once, routing: round_robin}
