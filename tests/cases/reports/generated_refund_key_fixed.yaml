# The caller supplies the key.
# expect merchant.refund/idempotency: proven
# expect merchant.refund/race_freedom: proven
# expect merchant.refund/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  merchant:
    operations:
      refund:
        request: {fields: {idempotency_key: string, payment_id: string, amount: int}, identity: idempotency_key}
        steps:
          - {call: psp, key: input.idempotency_key, values: {payment_id: input.payment_id, amount: input.amount}}
