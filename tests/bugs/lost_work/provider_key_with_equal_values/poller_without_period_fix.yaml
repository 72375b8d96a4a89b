# The key has the period.
# expect billing.renew/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      subscriptions: {key: subscription_id, columns: {period: int, is_due: bool}, initial: present}
    operations:
      renew:
        poll: {table: subscriptions, where: row.is_due, identity: period}
        steps:
          - {call: psp, key: [input.subscription_id, input.period], values: {amount: 999}}
          - {update: subscriptions, key: input.subscription_id, where: row.period == input.period, set: {is_due: false}}
