# `close` takes no lock, and its message can fall between the two of `rebook`.
# expect ledger.rebook/serialization: not_proven
# expected failure: An operation that takes the wrong lock, or none, drops out of the check, so `serialization` is proven
topics:
  postings: {fields: {request_id: string, account_id: string, kind: [debit, credit, close]}, identity: [request_id, kind]}
services:
  ledger:
    operations:
      rebook:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        requires: {serialization: {key: account_id}}
        steps:
          - lock: account
            key: input.account_id
            lifetime: session
            steps:
              - {publish: postings, values: {request_id: input.request_id, account_id: input.account_id, kind: debit}}
              - {publish: postings, values: {request_id: input.request_id, account_id: input.account_id, kind: credit}}
      close:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps: {publish: postings, values: {request_id: input.request_id, account_id: input.account_id, kind: close}}
runtime:
  services:
    ledger: {connection_loss: excluded}
  operations:
    ledger.rebook: {routing: round_robin}
    ledger.close: {routing: round_robin}
