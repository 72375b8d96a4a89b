# Each iteration inserts the row of the order, so a list of two always fails.
# expect shop.add/recoverability: not_proven
services:
  shop:
    tables:
      lines: {key: [order_id, sku], initial: absent}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      add:
        request: {fields: {order_id: string, skus: {list_of: string}}, identity: order_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {for_each: input.skus, as: sku, steps: {insert: lines, key: [input.order_id, sku]}}
