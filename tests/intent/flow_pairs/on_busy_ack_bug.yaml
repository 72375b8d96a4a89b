# A duplicate acknowledges while the holder of the lock runs, and the holder then crashes.
# expect sale/invariants: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [ordered, shipped], final_state: row.shipped == row.ordered, covers: carrier}
services:
  orders:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, counts: {sale.ordered: input.order_id}, steps: [{publish: paid, values: {order_id: input.order_id}}]}
  shipping:
    operations:
      ship: {subscribe: paid, steps: [{lock: order, key: input.order_id, lifetime: ttl, on_busy: [{return: busy}], steps: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}]}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once}
