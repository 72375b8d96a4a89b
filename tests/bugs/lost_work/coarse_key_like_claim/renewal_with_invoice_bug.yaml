# A renewal has an invoice for each period, and one charge for the subscription.
# expect app.renew/recoverability: not_proven
topics:
  due: {fields: {event_id: string, sub_id: string, period: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      subs: {key: sub_id, columns: {status: [active, past_due], price: int}, initial: present}
      invoices: {key: [sub_id, period], initial: absent}
    operations:
      renew:
        subscribe: due
        steps:
          - {call: psp, key: input.sub_id, values: {amount: 999}}
          - {insert: invoices, key: [input.sub_id, input.period], on_conflict: ignore}
          - {update: subs, key: input.sub_id, set: {status: active}}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
