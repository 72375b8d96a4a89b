# An order that finds another one at the gate gives up. No compensation does work, so that is no temporary hold.
# expect shop.order/recoverability: disproven
topics:
  orders: {fields: {order_id: string, sku: string}, identity: order_id}
services:
  shop:
    tables:
      gates: {key: sku, columns: {order_id: string}, initial: absent, bookkeeping: true}
      shipments: {key: order_id, columns: {is_void: bool}, initial: absent}
    operations:
      order:
        subscribe: orders
        steps:
          - {insert: gates, key: input.sku, values: {order_id: input.order_id}, on_conflict: ignore}
          - {read: gates, key: input.sku, as: gate}
          - {if: gate.order_id != input.order_id, then: [{return: ok}]}
          - {insert: shipments, key: input.order_id, values: {is_void: false}, on_conflict: ignore, as: shipment}
          - {delete: shipments, key: input.order_id, where: row.is_void, compensates: shipment}
          - {delete: gates, key: input.sku}
runtime:
  operations:
    shop.order: {delivery: at_least_once, routing: round_robin}
