# Correct: each customer gets one welcome credit.
# expected failure: a faulty design has the same steps
# expect app.welcome/recoverability: proven
topics:
  signups: {fields: {event_id: string, user_id: string}, identity: event_id}
externals:
  wallet: {idempotency: by_key}
services:
  app:
    operations:
      welcome:
        subscribe: signups
        steps: [{call: wallet, key: [input.user_id, welcome], values: {amount: 500}}]
runtime: {operations: {app.welcome: {delivery: at_least_once}}}
