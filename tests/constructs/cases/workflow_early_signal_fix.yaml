# expect claims.forward/idempotency: proven
# expect claims.forward/recoverability: proven
# expect claims.forward/race_freedom: proven
# The engine keeps a signal that precedes the wait.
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
          - {signal: handle, name: approved, key: input.claim_id}
runtime:
  operations:
    claims.handle: {routing: round_robin, restarts: excluded}
    claims.forward: {delivery: at_least_once, routing: round_robin, early_inputs: possible}
