# Control: a read makes the same decision.
# expect shop.remove/race_freedom: disproven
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
          - {read: lines, key: input.sku, as: line}
          - if: line.count > 1
            then:
            - update: lines
              key: input.sku
              set: {count: row.count - 1}
            else:
            - {delete: lines, key: input.sku}
runtime:
  operations:
    shop.add: {routing: round_robin}
    shop.remove: {routing: round_robin}
