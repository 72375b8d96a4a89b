# The repair of: a list of three parcels passes a limit of two labels.
# expect sale/invariants: proven
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [labels], invariant: row.labels <= 2, covers: carrier}
services:
  shipping:
    operations:
      ship:
        request: {fields: {order_id: string, parcels: {list_of: string}}, identity: order_id}
        bounds: {items: 3}
        steps:
          - {for_each: input.parcels, as: parcel, steps: {call: carrier, key: [input.order_id], counts: {sale.labels: input.order_id}}}
