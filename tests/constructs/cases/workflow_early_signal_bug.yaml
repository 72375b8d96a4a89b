# expect claims.forward/recoverability: not_proven
# The approval precedes the row of the workflow, which then waits forever.
topics:
  approvals: {fields: {claim_id: string}, identity: claim_id}
externals:
  bank: {idempotency: by_key, once_per: claim_id}
services:
  claims:
    tables:
      claims: {key: claim_id, initial: absent}
    operations:
      handle:
        request: {fields: {claim_id: string}, identity: claim_id}
        durable: true
        steps:
          - {insert: claims, key: input.claim_id, on_conflict: ignore}
          - {wait: approved}
          - {call: bank, key: input.claim_id}
      forward:
        subscribe: approvals
        steps:
          - {read: claims, key: input.claim_id, as: claim}
          - {if: not exists(claim), then: {return: unknown_claim}}
          - {signal: handle, name: approved, key: input.claim_id}
runtime:
  operations:
    claims.handle: {routing: round_robin, restarts: excluded}
    claims.forward: {delivery: at_least_once, routing: round_robin, early_inputs: possible}
