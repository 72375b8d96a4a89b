# Two subscribers create the customer if it is absent, and do their own work either way.
# expect shop.ship/recoverability: proven
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
services:
  shop:
    tables:
      customers: {key: customer_id, columns: {source: [invoice, ship]}}
      invoices: {key: order_id, initial: absent}
      shipments: {key: order_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
          - transaction:
              - {insert: customers, key: input.customer_id, values: {source: invoice}, on_conflict: ignore, bookkeeping: true}
              - {insert: invoices, key: input.order_id, on_conflict: ignore}
      ship:
        subscribe: orders
        steps:
          - transaction:
              - {insert: customers, key: input.customer_id, values: {source: ship}, on_conflict: ignore, bookkeeping: true}
              - {insert: shipments, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
