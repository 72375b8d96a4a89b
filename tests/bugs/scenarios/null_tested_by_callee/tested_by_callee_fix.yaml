# The corrected twin of tested_by_callee_bug.yaml.
# expect api.transfer/idempotency: proven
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
        - {call: bank, key: input.transfer_id}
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
