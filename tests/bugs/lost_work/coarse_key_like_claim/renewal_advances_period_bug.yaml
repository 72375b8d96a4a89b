# A renewal stores its period, and charges the stored price under the key of the subscription.
# expect app.renew/recoverability: not_proven
topics:
  due: {fields: {event_id: string, sub_id: string, period: int}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      subs: {key: sub_id, columns: {paid_until: int, price: int}, initial: present}
    operations:
      renew:
        subscribe: due
        steps:
          - {read: subs, key: input.sub_id, as: sub}
          - {call: psp, key: [renew, input.sub_id], values: {amount: sub.price}}
          - {update: subs, key: input.sub_id, where: row.paid_until < input.period, set: {paid_until: input.period}}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
