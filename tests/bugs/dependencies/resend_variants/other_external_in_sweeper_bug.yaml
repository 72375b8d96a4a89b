# A sweeper pays through a second bank what the request can have paid through the first.
# expect app.pay/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
  backup: {idempotency: by_key}
services:
  app:
    tables:
      payments: {key: payment_id, columns: {status: [new, done], amount: int}, initial: absent}
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps:
          - {insert: payments, key: input.payment_id, values: {status: new, amount: input.amount}, on_conflict: ignore}
          - {call: bank, key: input.payment_id, values: {amount: input.amount}}
          - {update: payments, key: input.payment_id, set: {status: done}, bookkeeping: true}
      sweep:
        poll: {table: payments, where: row.status == new and expired()}
        steps:
          - {call: backup, key: input.payment_id, values: {amount: input.amount}}
          - {update: payments, key: input.payment_id, set: {status: done}, bookkeeping: true}
runtime:
  operations:
    app.pay: {routing: round_robin}
    app.sweep: {routing: round_robin}
