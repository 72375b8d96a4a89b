# The edit adds a subscriber that books shipments, with `delivery: at_most_once`, so any crash loses a
# shipment.
# expect exit: 3
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  dispatch:
    tables:
      shipments: {key: order_id}
    operations:
      record:
        subscribe: orders
        steps: {insert: shipments, key: input.order_id, on_conflict: ignore}
      book:
        subscribe: orders
        requires: {recoverability: atomic}
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    dispatch.book: {delivery: at_most_once}
    dispatch.record: {delivery: at_least_once}
