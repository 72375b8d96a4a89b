# The handler looks up the old address, overwrites it, and then notifies the old one.
# expect shop.change/recoverability: not_proven
externals:
  directory: {idempotency: overwrite}
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    operations:
      change:
        request: {fields: {user_id: string, address: string}, identity: user_id}
        steps:
          - {lookup: directory, key: input.user_id, as: old}
          - {call: directory, key: input.user_id, values: {address: input.address}}
          - {call: mailer, key: input.user_id, values: {is_change: exists(old)}}
