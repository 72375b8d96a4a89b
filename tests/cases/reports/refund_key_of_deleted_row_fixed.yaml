# The row belongs to the request, and keeps its key.
# expect payments.refund/idempotency: proven
# expect payments.refund/race_freedom: proven
# expect payments.refund/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  payments:
    tables:
      refunds: {key: request_id, columns: {refund_id: string, amount: int}, initial: absent}
    operations:
      refund:
        request: {fields: {request_id: string, payment_id: string, amount: int}, identity: request_id}
        steps:
          - {insert: refunds, key: input.request_id, values: {refund_id: fresh(), amount: input.amount}, on_conflict: ignore}
          - {read: refunds, key: input.request_id, as: refund}
          - {call: psp, key: refund.refund_id, values: {amount: input.amount}}
