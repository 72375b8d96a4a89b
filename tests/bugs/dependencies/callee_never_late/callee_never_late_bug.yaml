# A call times out and the lock is released, while the callee is still running. The next holder's
# call runs beside it.
# expect shop.adjust/serialization: not_proven
# expected failure: A called operation is never applied after its call timed out, so `serialization` and `ordering` are proven
services:
  shop:
    operations:
      adjust:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        requires: {serialization: {key: account_id}}
        steps:
          - lock: account
            key: input.account_id
            lifetime: session
            steps: {call: ledger.post, values: {request_id: input.request_id, account_id: input.account_id}}
  ledger:
    tables:
      entries: {key: request_id, columns: {account_id: string}, initial: absent}
    operations:
      post:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps: {insert: entries, key: input.request_id, values: {account_id: input.account_id}, on_conflict: ignore}
runtime:
  services:
    shop: {connection_loss: excluded}
