# expect billing.charge/recoverability: not_disproven
# Only `fresh()` writes the key, so no two rows share one.
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      intents: {key: request_id, columns: {payment_key: string}, bookkeeping: true}
    operations:
      charge:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        durable: true
        steps:
          - {insert: intents, key: input.request_id, values: {payment_key: fresh()}, on_conflict: ignore}
          - {read: intents, key: input.request_id, as: intent}
          - {call: psp, key: intent.payment_key, values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {restarts: excluded}
