# Each submission generates its key.
# expect merchant.refund/idempotency: disproven
externals:
  psp: {idempotency: by_key}
services:
  merchant:
    operations:
      refund:
        request: {fields: {idempotency_key: string, payment_id: string, amount: int}, identity: idempotency_key}
        steps:
          - {call: psp, key: fresh(), values: {payment_id: input.payment_id, amount: input.amount}}
