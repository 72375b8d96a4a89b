# expect claims.handle/recoverability: not_disproven
# The approval arrives while the workflow waits.
externals:
  bank: {idempotency: by_key, once_per: claim_id}
  letters: {idempotency: by_key, once_per: claim_id}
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
          - {wait: approved, timeout: 7d, as: is_approved}
          - if: is_approved
            then: {call: bank, key: input.claim_id}
            else: {call: letters, key: input.claim_id}
      approve:
        request: {fields: {claim_id: string}, identity: claim_id}
        steps:
          - {read: claims, key: input.claim_id, as: claim}
          - {if: not exists(claim), then: {return: not_found, rejected: true}}
          - {signal: handle, name: approved, key: input.claim_id}
runtime:
  operations:
    claims.handle: {routing: round_robin, restarts: excluded}
    claims.approve: {routing: round_robin}
