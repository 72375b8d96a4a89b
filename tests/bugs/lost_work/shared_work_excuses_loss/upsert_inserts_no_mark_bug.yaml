# The first approval sets its flag only in a row that exists.
# expect app.approve_first/recoverability: not_proven
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      payments: {key: payment_id, columns: {first: bool, second: bool}, initial: absent}
    operations:
      approve_first:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps:
          - {insert: payments, key: input.payment_id, values: {first: false, second: false}, on_conflict: update, set: {first: true}}
          - {read: payments, key: input.payment_id, as: p}
          - {if: p.second, then: {call: bank, key: input.payment_id}}
      approve_second:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps:
          - {insert: payments, key: input.payment_id, values: {first: false, second: true}, on_conflict: update, set: {second: true}}
          - {read: payments, key: input.payment_id, as: p}
          - {if: p.first, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.approve_first: {routing: round_robin}
    app.approve_second: {routing: round_robin}
