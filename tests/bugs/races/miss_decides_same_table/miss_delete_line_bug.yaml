# The last unit of a line is removed by a delete, after a miss; a unit added between is lost.
# expect shop.remove/race_freedom: not_proven
services:
  shop:
    tables:
      lines:
        key: sku
        columns: {count: int}
        initial: any
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      add:
        request:
          fields: {request_id: string, sku: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - insert: lines
              key: input.sku
              values: {count: 1}
              on_conflict: update
              set: {count: row.count + 1}
      remove:
        request:
          fields: {request_id: string, sku: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - update: lines
            key: input.sku
            where: row.count > 1
            set: {count: row.count - 1}
            as: is_reduced
          - if: not is_reduced
            then:
            - {delete: lines, key: input.sku}
runtime:
  operations:
    shop.add: {routing: round_robin}
    shop.remove: {routing: round_robin}
