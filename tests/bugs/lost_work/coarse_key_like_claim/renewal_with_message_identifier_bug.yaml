# Each renewal sends a callee the subscription as its identity, and its event identifies only the message.
# expect app.renew/recoverability: not_proven
topics:
  due: {fields: {event_id: {namespace: messages}, sub_id: string, period: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    operations:
      renew:
        subscribe: due
        steps: {call: pay.charge, values: {charge_id: input.sub_id, amount: 999}}
  pay:
    operations:
      charge:
        request: {fields: {charge_id: string, amount: int}, identity: charge_id}
        steps: {call: psp, key: input.charge_id, values: {amount: input.amount}}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    pay.charge: {routing: round_robin}
