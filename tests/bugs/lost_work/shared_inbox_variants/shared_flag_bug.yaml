# Two subscribers use one `is_processed` flag of the order.
# expect shop.ship/recoverability: not_proven
topics:
  orders:
    fields: {order_id: string}
    identity: order_id
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {is_processed: bool, is_shipped: bool}
        initial: {is_processed: false, is_shipped: false}
      invoices: {key: order_id, initial: absent}
      shipments: {key: order_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: not row.is_processed
            set: {is_processed: true}
            bookkeeping: true
            as: is_new
          - if: is_new
            then:
            - {insert: invoices, key: input.order_id}
      ship:
        subscribe: orders
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: not row.is_processed
            set: {is_processed: true}
            bookkeeping: true
            as: is_new
          - if: is_new
            then:
            - {insert: shipments, key: input.order_id}
runtime:
  operations:
    shop.invoice: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
