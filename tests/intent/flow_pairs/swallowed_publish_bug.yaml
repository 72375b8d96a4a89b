# The error of a publish is logged and ignored.
# expect sale/invariants: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, transient_outcomes: unavailable}
flows:
  sale: {key: order_id, counters: [ordered, shipped], final_state: row.shipped == row.ordered, covers: carrier}
services:
  orders:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, counts: {sale.ordered: input.order_id}, steps: [{publish: paid, values: {order_id: input.order_id}, on_error: []}]}
  shipping:
    operations:
      ship: {subscribe: paid, steps: [{call: carrier, key: input.order_id, as: booking, counts: {sale.shipped: input.order_id}}, {if: booking.outcome == unavailable, then: [{fail: later}]}]}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once}
