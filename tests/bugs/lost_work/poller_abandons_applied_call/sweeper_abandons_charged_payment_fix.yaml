# The sweeper finishes the charge under the same key.
# expect billing.pay/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      payments:
        key: [payment_id]
        columns:
          status: [pending, paid, failed]
        initial: absent
    operations:
      pay:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - insert: payments
          key: input.payment_id
          values: {status: pending}
          on_conflict: ignore
        - {read: payments, key: input.payment_id, as: payment}
        - if: payment.status == pending
          then:
          - {call: psp, key: input.payment_id}
          - update: payments
            key: input.payment_id
            where: row.status == pending
            set: {status: paid}
      expire:
        poll: {table: payments, where: row.status == pending and expired()}
        steps:
        - {call: psp, key: input.payment_id}
        - update: payments
          key: input.payment_id
          where: row.status == pending
          set: {status: paid}
runtime:
  operations:
    billing.pay: {routing: round_robin}
    billing.expire: {routing: round_robin}
