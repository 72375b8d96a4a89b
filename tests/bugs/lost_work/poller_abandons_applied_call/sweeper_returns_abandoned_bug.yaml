# The sweeper abandons a charged payment with a `return`, without asking the provider.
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
      expire:
        poll: {table: payments, where: row.status == pending and expired()}
        steps:
        - update: payments
          key: input.payment_id
          where: row.status == pending
          set: {status: failed}
        - {return: failed, abandoned: true}
runtime:
  operations:
    billing.pay: {routing: round_robin}
    billing.expire: {routing: round_robin}
