# One handler approves or rejects; both pass the check.
# expect shop.decide/race_freedom: not_proven
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      claims:
        key: claim_id
        columns:
          status: [open, closed]
        initial: present
    operations:
      decide:
        request:
          fields:
            request_id: string
            claim_id: string
            verdict: [approve, reject]
          identity: request_id
        steps:
        - {read: claims, key: input.claim_id, as: claim}
        - if: claim.status != open
          then:
          - {return: conflict}
        - if: input.verdict == approve
          then:
          - {call: bank, key: input.claim_id}
          else:
          - {call: mailer, key: input.claim_id}
        - update: claims
          key: input.claim_id
          where: row.status == open
          set: {status: closed}
          as: is_closed
        - if: not is_closed
          then:
          - {return: conflict}
runtime:
  operations:
    shop.decide: {routing: round_robin}
