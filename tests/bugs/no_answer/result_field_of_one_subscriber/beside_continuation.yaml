# The other subscriber of the topic is a continuation, whose fields come from the publish.
# expect dispatch.create/idempotency: proven
topics:
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      shipments: {key: shipment_id, initial: absent}
    operations:
      create:
        request: {fields: {shipment_id: string}, identity: shipment_id}
        steps:
          - {call: carrier, key: input.shipment_id}
          - {publish: shipments, values: {shipment_id: input.shipment_id}}
          - {insert: shipments, key: input.shipment_id, on_conflict: ignore}
      check:
        subscribe: shipments
        steps:
          - {read: shipments, key: input.shipment_id, as: shipment}
          - {if: not exists(shipment), then: {fail: early}}
      book:
        subscribe: shipments
        steps:
          - {call: carrier, key: input.shipment_id, as: reply}
          - {if: reply.id == input.shipment_id, then: {return: conflict}}
