# The stale value is the key of the provider's call.
# expect shop.add/race_freedom: not_proven
externals:
  kms: {idempotency: read_only}
services:
  shop:
    tables:
      vaults:
        key: vault_id
        columns: {blob: string}
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      add:
        request:
          fields: {request_id: string, vault_id: string, secret: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - {read: vaults, key: input.vault_id, as: vault}
          - call: kms
            key: [vault.blob, input.secret]
            as: merged
          - update: vaults
            key: input.vault_id
            set: {blob: merged.blob}
runtime:
  operations:
    shop.add: {routing: round_robin}
