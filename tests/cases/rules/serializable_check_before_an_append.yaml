# Each of two attempts reads the key that the other appends to, so serializable isolation aborts one.
# expect shop.first/idempotency: proven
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
