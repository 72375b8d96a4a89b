# Serializable isolation may not detect that both attempts append under one key.
# expect shop.first/idempotency: not_proven
services:
  shop:
    tables:
      history: {key: key, unique: false}
    operations:
      first:
        request:
          fields: {id: string, key: string}
          identity: id
        steps:
        - transaction:
          - {read: history, key: input.key, as: entry}
          - if: not exists(entry)
            then:
            - {insert: history, key: input.key}
          isolation: serializable
