topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice]}, identity: event_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      parcels: {key: order_id, columns: {shipment_id: string}, initial: present}
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [{publish: shipments, values: {shipment_id: fresh()}}, {return: ok}]}
          - {read: parcels, key: input.order_id, as: parcel}
          - {publish: shipments, values: {shipment_id: parcel.shipment_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
