# The reconciler finds no charge and marks the payment failed while the request is about to charge.
# expect billing.pay/recoverability: not_proven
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
      reconcile:
        poll: {table: payments, where: row.status == pending and expired()}
        steps:
        - {lookup: psp, key: input.payment_id, as: charge}
        - if: exists(charge)
          then:
            update: payments
            key: input.payment_id
            where: row.status == pending
            set: {status: paid}
          else:
            update: payments
            key: input.payment_id
            where: row.status == pending
            set: {status: failed}
runtime:
  operations:
    billing.pay: {routing: round_robin}
    billing.reconcile: {routing: round_robin}
