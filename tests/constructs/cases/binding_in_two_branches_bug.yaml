# expect app.handle/recoverability: not_proven
# The key of a renewal lacks its period. Another branch binds the name of its row too.
topics:
  due:
    fields: {event_id: string, sub_id: string, period: int}
    identity: event_id
    messages: {renew: {}, remind: {}}
externals:
  psp: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
services:
  app:
    tables:
      subs: {key: sub_id, columns: {paid_until: int, price: int, email: string}, initial: present}
    operations:
      handle:
        subscribe: due
        steps:
          - match: input.message
            cases:
              renew:
                - {read: subs, key: input.sub_id, as: sub}
                - {call: psp, key: [renew, input.sub_id], values: {amount: sub.price}}
                - {update: subs, key: input.sub_id, where: row.paid_until < input.period, set: {paid_until: input.period}}
              remind:
                - {read: subs, key: input.sub_id, as: sub}
                - {call: mailer, key: input.event_id, values: {to: sub.email}}
runtime:
  operations:
    app.handle: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
