# The audit callee tests the forwarded key for null, so it can be null. The bank call then has no key.
# expect api.transfer/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
services:
  api:
    operations:
      transfer:
        request:
          fields: {transfer_id: string, client_key: string}
          identity: [transfer_id]
        steps:
        - call: audit.record
          values: {transfer_id: input.transfer_id, client_key: input.client_key}
        - {call: bank, key: input.client_key}
  audit:
    tables:
      anonymous:
        key: [transfer_id]
        initial: absent
    operations:
      record:
        request:
          fields: {transfer_id: string, client_key: string}
          identity: [transfer_id]
        steps:
        - if: input.client_key == null
          then: {insert: anonymous, key: input.transfer_id, on_conflict: ignore}
runtime:
  operations:
    api.transfer: {routing: round_robin}
    audit.record: {routing: round_robin}
