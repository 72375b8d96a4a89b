# The provider's webhook sets `paid` before `create` stores `submitted`, which overwrites it.
# expect payments.create/race_freedom: not_proven
# expect payments.create/invariants: not_proven
# expected failure: No input can carry an identifier from `fresh()`, so every race on a row with a generated key is proven absent
topics:
  webhooks: {fields: {event_id: string, payment_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  payments:
    tables:
      requests: {key: request_id, columns: {payment_id: string}, bookkeeping: true, initial: absent}
      payments:
        key: payment_id
        columns: {status: [pending, submitted, paid]}
        transitions: {status: {pending: [submitted, paid], submitted: [paid]}}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - {insert: requests, key: input.request_id, values: {payment_id: fresh()}, on_conflict: ignore}
          - {read: requests, key: input.request_id, as: request}
          - {insert: payments, key: request.payment_id, values: {status: pending}, on_conflict: ignore}
          - {call: psp, key: request.payment_id}
          - {update: payments, key: request.payment_id, set: {status: submitted}}
      on_paid:
        subscribe: webhooks
        steps: {update: payments, key: input.payment_id, where: row.status != paid, set: {status: paid}}
runtime:
  operations:
    payments.create: {routing: round_robin}
    payments.on_paid: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
