# Two providers report one fingerprint.
# expect pay.check/idempotency: not_proven
externals:
  vault: {idempotency: by_key}
  registry: {idempotency: by_key}
  bank: {idempotency: none}
services:
  pay:
    operations:
      check:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - {call: vault, key: input.request_id, as: card}
          - {call: registry, key: input.request_id, as: owner}
          - {if: card.holder == owner.name, then: {call: bank}}
