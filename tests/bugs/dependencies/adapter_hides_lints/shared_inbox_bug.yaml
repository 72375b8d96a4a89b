# Two subscribers forward one message to requests that share one flag, so only the first does its work.
# expect shop.ship/recoverability: not_proven
topics:
  paid: &order {fields: {order_id: string}, identity: order_id}
services:
  consumers:
    operations:
      for_invoice: {subscribe: paid, steps: {call: shop.invoice, values: {order_id: input.order_id}}}
      for_shipment: {subscribe: paid, steps: {call: shop.ship, values: {order_id: input.order_id}}}
  shop:
    tables:
      orders: {key: order_id, columns: {is_handled: bool}, initial: {is_handled: false}}
      invoices: {key: order_id, initial: absent}
      shipments: {key: order_id, initial: absent}
    operations:
      invoice:
        request: *order
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: not row.is_handled, set: {is_handled: true}, as: is_first}
              - {if: is_first, then: {insert: invoices, key: input.order_id, on_conflict: ignore}}
      ship:
        request: *order
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: not row.is_handled, set: {is_handled: true}, as: is_first}
              - {if: is_first, then: {insert: shipments, key: input.order_id, on_conflict: ignore}}
runtime:
  operations:
    consumers.for_invoice: {delivery: at_least_once, early_inputs: excluded}
    consumers.for_shipment: {delivery: at_least_once, early_inputs: excluded}
