# A poller renews a subscription; the bug's key has a retry counter that a timeout increments.
# expect psp/once_per: proven
externals:
  psp: {idempotency: by_key, once_per: [subscription_id, period]}
services:
  subscriptions:
    tables:
      subscriptions: {key: subscription_id, columns: {period: int, tries: int, due: bool}, initial: {period: [1], tries: [0], due: [true]}}
    operations:
      renew:
        poll: {table: subscriptions, where: row.due, identity: period}
        steps:
          - call: psp
            key: [input.subscription_id, input.period]
            on_timeout:
              - {update: subscriptions, key: input.subscription_id, where: row.tries < 1, set: {tries: row.tries + 1}}
              - fail: later
          - {update: subscriptions, key: input.subscription_id, where: row.period == input.period, set: {due: false}}

