# The provider has one effect for each period, and the key of the call lacks it.
# expect app.renew/recoverability: not_proven
topics:
  due: {fields: {sub_id: string, period: string}, identity: [sub_id, period]}
externals:
  psp: {idempotency: by_key, once_per: [sub_id, period]}
services:
  app:
    tables:
      invoices: {key: [sub_id, period], initial: absent}
    operations:
      renew:
        subscribe: due
        steps:
          - {call: psp, key: input.sub_id}
          - {insert: invoices, key: [input.sub_id, input.period], on_conflict: ignore}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
