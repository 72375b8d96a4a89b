# If a step is unreached, a search starts from rows with `null` wherever some write stores it.
# expect shop.reserve/recoverability: not_proven
services:
  shop:
    tables:
      progress: {key: id, columns: {stage: [decided, booked, refused]}}
      products: {key: product_id, columns: {stock: int}}
      history: {key: product_id, unique: false, initial: absent}
    operations:
      reserve:
        request:
          fields: {id: string, product_id: string}
          identity: id
        steps:
          - transaction:
              - {insert: progress, key: input.id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: products, key: input.product_id, set: {stock: row.stock - 1}}
          - {read: progress, key: input.id, as: stored}
          - if: stored.stage == refused
            then:
              - {return: refused}
              - {insert: products, key: input.product_id}
              - if: not expired()
                then: {return: conflict, rejected: true}
          - if: stored.stage == decided
            then:
              - transaction:
                  - update: progress
                    key: input.id
                    where: row.stage == decided
                    set: {stage: booked}
                    as: is_booked
                  - if: is_booked
                    then: {insert: history, key: input.product_id}
