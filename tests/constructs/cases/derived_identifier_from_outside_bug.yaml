# expect shipping.rebook/idempotency: disproven
# A client sends a derived identifier back. If it could not equal one, no row would be found.
externals:
  carrier: {idempotency: none}
services:
  shipping:
    tables:
      shipments: {key: shipment_id, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string, leg: int}, identity: [order_id, leg]}
        steps: {insert: shipments, key: "derive(shipment, input.order_id, input.leg)", on_conflict: ignore}
      rebook:
        request: {fields: {shipment_id: string}, identity: shipment_id}
        steps:
          - {read: shipments, key: input.shipment_id, as: shipment}
          - {if: exists(shipment), then: {call: carrier}}
