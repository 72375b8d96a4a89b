# A poller renews from period 1, which the signup has charged; the bug gives the signup another key.
# expect psp/once_per: proven
externals:
  psp: {idempotency: by_key, once_per: [subscription_id, period]}
services:
  subscriptions:
    tables: {subscriptions: {key: subscription_id, columns: {period: int}, initial: absent}}
    operations:
      start:
        request: {fields: {subscription_id: string}, identity: subscription_id}
        steps:
          - {call: psp, key: [input.subscription_id, 1], values: {period: 1}}
          - {insert: subscriptions, key: input.subscription_id, values: {period: 1}, on_conflict: ignore}
      renew:
        poll: {table: subscriptions, where: expired(), identity: period}
        steps:
          - {call: psp, key: [input.subscription_id, input.period], values: {period: input.period}}
          - {update: subscriptions, key: input.subscription_id, where: row.period == input.period, set: {period: row.period + 1}}

