# `revoke` calls the secret `name`, and locks another name. Its call lands between the two calls of `rotate`.
# expect vault.rotate/serialization: not_proven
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
        - lock: secrets
          key: input.secret_id
          lifetime: session
          steps:
            call: adapter.revoke
            values: {request_id: input.request_id, secret_id: input.secret_id}
  adapter:
    operations:
      revoke:
        request:
          fields: {request_id: string, secret_id: string}
          identity: [request_id]
        steps:
        - call: kms
          key: [revoke, input.request_id]
          values: {secret: input.secret_id}
runtime:
  operations:
    vault.rotate: {routing: round_robin}
    vault.revoke: {routing: round_robin}
    adapter.revoke: {routing: round_robin}
  services:
    vault: {connection_loss: excluded}
  externals:
    kms: {late_calls: excluded}
