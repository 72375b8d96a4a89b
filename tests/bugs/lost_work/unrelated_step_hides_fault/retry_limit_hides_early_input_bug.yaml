# An early cancellation is lost. The handler also abandons old messages.
# expect shipping.cancel/recoverability: disproven
topics:
  bookings: {fields: {shipment_id: string}, identity: shipment_id}
  cancellations: {fields: {shipment_id: string}, identity: shipment_id}
services:
  shipping:
    tables:
      shipments: {key: shipment_id, columns: {status: [booked, cancelled]}, initial: absent}
    operations:
      book:
        subscribe: bookings
        steps: {insert: shipments, key: input.shipment_id, values: {status: booked}, on_conflict: ignore}
      cancel:
        subscribe: cancellations
        steps:
          - {if: expired(), then: {return: too_old, abandoned: true}}
          - {update: shipments, key: input.shipment_id, set: {status: cancelled}}
runtime:
  operations:
    shipping.book: {delivery: at_least_once, early_inputs: possible}
    shipping.cancel: {delivery: at_least_once, early_inputs: possible}
