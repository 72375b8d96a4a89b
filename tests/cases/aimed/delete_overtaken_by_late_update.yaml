# A late update recreates a row that a newer message has deleted.
# expect shop.apply/ordering: disproven
topics:
  changes: {fields: {sku: string, version: sequence, is_deleted: bool}, identity: version}
services:
  shop:
    tables:
      products: {key: sku, columns: {version: int}, initial: absent}
    operations:
      apply:
        subscribe: changes
        steps:
          - if: input.is_deleted
            then: {delete: products, key: input.sku, where: row.version < input.version}
            else: {insert: products, key: input.sku, values: {version: input.version}, on_conflict: update, where: row.version < input.version}
        requires: {ordering: {key: sku}}
runtime:
  topics: {changes: {ordering: none}}
  operations: {shop.apply: {delivery: at_least_once, routing: round_robin}}
