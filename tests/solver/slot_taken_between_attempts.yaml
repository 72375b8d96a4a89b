# An attempt books the carrier and crashes. Another shipment takes the slot, so the retry goes to the waiting list.
# expect dispatch.book/recoverability: disproven
topics:
  shipments: {fields: {shipment_id: string, depot: string}, identity: shipment_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      slots: {key: depot, columns: {shipment_id: string}, initial: absent}
      waiting: {key: shipment_id, initial: absent}
    operations:
      book:
        subscribe: shipments
        steps:
          - {read: slots, key: input.depot, as: slot}
          - if: exists(slot) and slot.shipment_id != input.shipment_id
            then:
              - {insert: waiting, key: input.shipment_id, on_conflict: ignore}
              - return: ok
          - {call: carrier, key: input.shipment_id}
          - {insert: slots, key: input.depot, values: {shipment_id: input.shipment_id}, on_conflict: update}
runtime:
  pools:
    workers: {concurrency: 1, handoff: exclusive}
  topics:
    shipments: {ordering: none}
  operations:
    dispatch.book: {delivery: at_least_once, pool: workers, routing: single_member}
