# A small freight company. Every requirement in this directory is proven, the default ones included.
#
#   orders --orders_placed--> billing --orders_paid--> dispatch --calls--> capacity
#   orders --orders_placed--> labels, warehouse
#   support desk --cancellations--> warehouse
#   scanners --parcel_scans--> tracking
#
# This file declares what the services share. Each service has a file of its own.
format: 1

topics:
  orders_placed:
    fields:
      order_id: string
      amount: {int: {min: 1}}
      parcels: {list_of: {barcode: string, weight: int}, key: barcode}
    identity: order_id # Two messages with one order_id are the same message.
  orders_paid:
    fields: {order_id: string}
    identity: order_id
  cancellations:
    description: Published by the support desk, which is outside this model.
    fields: {order_id: string}
    identity: order_id
  parcel_scans:
    description: Published by the handheld scanners, which are outside this model.
    fields: {scan_id: string, parcel_id: string, version: sequence, location: string}
    identity: scan_id

externals:
  card_processor:
    idempotency: by_key # It applies the first call for a key, and repeats its answer afterwards.
    once_per: order_id # One charge for an order, whichever service calls.
    outcomes: [ok, declined]
    failed_outcomes: [declined]
    retention: 7d
  carrier: {idempotency: by_key, once_per: order_id, transient_outcomes: [unavailable]}
  label_printer: {idempotency: by_key, once_per: [order_id, barcode], on_mismatch: fail}

# A rule across orders, billing, dispatch and capacity. Steps add to its counters with `counts`.
flows:
  fulfilment:
    key: order_id
    counters: [charged, tendered, booked, turned_down]
    invariant: row.tendered <= row.charged # No carrier is booked for an order that is not paid.
    final_state:
      - row.booked + row.turned_down == row.charged
      - row.tendered == row.booked
    covers: [card_processor, carrier]

runtime:
  topics:
    parcel_scans:
      preset: {broker: kafka, key: parcel_id, idempotent_producer: true}
      publish_order: preserved # A scanner uploads the scans of a parcel in order.
  externals:
    card_processor: {late_calls: possible}
    carrier: {late_calls: possible}
