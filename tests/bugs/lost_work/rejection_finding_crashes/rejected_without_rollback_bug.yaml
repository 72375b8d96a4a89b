# A rejection commits the decrement.
# expect shop.reserve/recoverability: disproven
services:
  shop:
    tables:
      stock:
        key: sku
        columns: {free: int}
        initial: present
      inbox: {key: order_id, initial: absent, bookkeeping: true}
      customers:
        key: customer_id
        columns: {is_blocked: bool}
        initial: present
    operations:
      reserve:
        request:
          fields: {order_id: string, sku: string, customer_id: string}
          identity: order_id
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - update: stock
            key: input.sku
            set: {free: row.free - 1}
          - {read: customers, key: input.customer_id, as: customer}
          - if: customer.is_blocked
            then:
            - {return: blocked, rejected: true}
runtime:
  operations:
    shop.reserve: {routing: round_robin}
