# The key is the identifier of a row, which is deleted after a timeout.
# expect payments.refund/idempotency: disproven
externals:
  psp: {idempotency: by_key}
services:
  payments:
    tables:
      refunds: {key: refund_id, columns: {payment_id: string, amount: int}}
    operations:
      refund:
        request: {fields: {request_id: string, payment_id: string, amount: int}, identity: request_id}
        steps:
          - let: {refund_id: fresh()}
          - {insert: refunds, key: refund_id, values: {payment_id: input.payment_id, amount: input.amount}}
          - call: psp
            key: refund_id
            values: {amount: input.amount}
            on_timeout:
              - {delete: refunds, key: refund_id}
              - fail: provider_error
