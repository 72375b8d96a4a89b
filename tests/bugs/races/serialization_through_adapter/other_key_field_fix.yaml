# The corrected twin of other_key_field_bug.yaml.
# expect vault.rotate/serialization: proven
externals:
  kms: {idempotency: by_key}
services:
  vault:
    operations:
      rotate:
        request:
          fields: {request_id: string, secret_id: string}
          identity: [request_id]
        requires:
          serialization: {key: secret_id}
        steps:
        - lock: secret
          key: input.secret_id
          lifetime: session
          steps:
          - call: kms
            key: [create, input.request_id]
            values: {secret: input.secret_id}
          - call: kms
            key: [promote, input.request_id]
            values: {secret: input.secret_id}
      revoke:
        request:
          fields: {request_id: string, secret_id: string}
          identity: [request_id]
        steps:
        - lock: secret
          key: input.secret_id
          lifetime: session
          steps:
            call: kms
            key: [revoke, input.request_id]
            values: {request_id: input.request_id, secret_id: input.secret_id}
runtime:
  operations:
    vault.rotate: {routing: round_robin}
    vault.revoke: {routing: round_robin}
  services:
    vault: {connection_loss: excluded}
  externals:
    kms: {late_calls: excluded}
