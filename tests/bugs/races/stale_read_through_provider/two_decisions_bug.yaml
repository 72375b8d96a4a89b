# Two reviewers both hear that the claim is open. One pays it, and one rejects it.
# expect claims.approve/race_freedom: not_proven
externals:
  crm: {idempotency: read_only, outcomes: [open, closed]}
  insurer: {idempotency: by_key}
services:
  claims:
    operations:
      approve:
        request: {fields: {request_id: string, claim_id: string}, identity: request_id}
        steps:
          - {call: crm, values: {claim_id: input.claim_id}, as: c}
          - {if: c.outcome == open, then: {call: insurer, key: [input.claim_id, pay]}}
      reject:
        request: {fields: {request_id: string, claim_id: string}, identity: request_id}
        steps:
          - {call: crm, values: {claim_id: input.claim_id}, as: c}
          - {if: c.outcome == open, then: {call: insurer, key: [input.claim_id, deny]}}
