# A small freight company. Every requirement in this directory is proven.
#
#   orders --orders_placed--> billing --orders_paid--> dispatch --calls--> capacity
#   scanners --parcel_scans--> tracking
#
# This file declares what the services share. Each service has a file of its own.
format: 1

topics:
  orders_placed:
    fields: {order_id: string, amount: int}
    identity: order_id # Two messages with one order_id are the same message.
  orders_paid:
    fields: {order_id: string}
    identity: order_id
  parcel_scans:
    description: Published by the handheld scanners, which are outside this model.
    fields: {scan_id: string, parcel_id: string, version: sequence, location: string}
    identity: scan_id

externals:
  card_processor:
    idempotency: by_key # It applies the first call for a key, and repeats its answer afterwards.
    once_per: step
    outcomes: [ok, declined]
  carrier: {idempotency: by_key, once_per: step}

runtime:
  topics:
    parcel_scans: {ordering: {key: parcel_id}, publish_order: preserved}
