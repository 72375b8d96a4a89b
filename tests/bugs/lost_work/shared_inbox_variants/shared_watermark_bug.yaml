# Two subscribers skip messages by one stored version.
# expect shop.index/recoverability: not_proven
topics:
  changes: {fields: {product_id: string, version: sequence}, identity: [product_id, version]}
services:
  shop:
    tables:
      offsets: {key: product_id, columns: {version: int}, initial: present, bookkeeping: true}
      documents: {key: [product_id, version], initial: absent}
      prices: {key: [product_id, version], initial: absent}
    operations:
      index:
        subscribe: changes
        steps:
          - transaction:
              - {update: offsets, key: input.product_id, where: row.version < input.version, set: {version: input.version}, as: is_new}
              - {if: is_new, then: {insert: documents, key: [input.product_id, input.version]}}
      price:
        subscribe: changes
        steps:
          - transaction:
              - {update: offsets, key: input.product_id, where: row.version < input.version, set: {version: input.version}, as: is_new}
              - {if: is_new, then: {insert: prices, key: [input.product_id, input.version]}}
runtime:
  operations:
    shop.index: {delivery: at_least_once, early_inputs: excluded}
    shop.price: {delivery: at_least_once, early_inputs: excluded}
