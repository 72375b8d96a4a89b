# Two subscribers of one message each act only on a new order, and move it on.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, invoiced, shipped]}, initial: {status: new}}
      invoices: {key: order_id, initial: absent}
      shipments: {key: order_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: invoiced}, as: is_new}
              - {if: is_new, then: {insert: invoices, key: input.order_id}}
      ship:
        subscribe: orders
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: shipped}, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.order_id}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
