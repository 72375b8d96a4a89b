# A refusal commits its inbox row, and the retry is answered ok with nothing reserved.
# expect shop.reserve/recoverability: disproven
services:
  shop:
    tables:
      stock:
        key: sku
        columns: {free: int}
        initial: present
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      reserve:
        request:
          fields: {order_id: string, sku: string}
          identity: order_id
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - update: stock
            key: input.sku
            where: row.free > 0
            set: {free: row.free - 1}
            as: is_taken
          - if: not is_taken
            then:
            - {return: sold_out, rejected: true}
runtime:
  operations:
    shop.reserve: {routing: round_robin}
