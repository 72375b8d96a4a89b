# The first element creates the header, and each element its own line.
# expect shop.add/recoverability: proven
services:
  shop:
    tables:
      headers: {key: order_id, initial: absent}
      lines: {key: [order_id, sku], initial: absent}
    operations:
      add:
        request: {fields: {order_id: string, skus: {list_of: unique}}, identity: order_id}
        steps:
          - transaction:
              - for_each: input.skus
                as: sku
                steps:
                  - {insert: headers, key: input.order_id, on_conflict: ignore}
                  - {insert: lines, key: [input.order_id, sku], on_conflict: ignore}
