# A shipment needs a payment and a parcel; the bug's handlers read in the transaction of their own mark, so both can miss.
# expect sale/invariants: proven
x-id: &id {fields: {order_id: string}, identity: order_id}
x-v: &v {order_id: input.order_id}
topics: {paid: *id, packed: *id}
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [paid, packed, shipped], final_state: row.paid == 0 or row.packed == 0 or row.shipped == 1, covers: carrier}
services:
  shipping:
    tables: {payments: {key: order_id, initial: absent}, parcels: {key: order_id, initial: absent}}
    operations:
      on_paid:
        subscribe: paid
        counts: {sale.paid: input.order_id}
        steps:
          - {insert: payments, key: input.order_id, on_conflict: ignore}
          - {read: parcels, key: input.order_id, as: other}
          - {if: exists(other), then: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
      on_packed:
        subscribe: packed
        counts: {sale.packed: input.order_id}
        steps:
          - {insert: parcels, key: input.order_id, on_conflict: ignore}
          - {read: payments, key: input.order_id, as: other}
          - {if: exists(other), then: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
runtime:
  pools: {w: {concurrency: 8}}
  operations:
    shipping.on_paid: {delivery: at_least_once, pool: w, routing: round_robin}
    shipping.on_packed: {delivery: at_least_once, pool: w, routing: round_robin}
