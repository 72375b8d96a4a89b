# A cancellation overtakes the booking on another topic; the fix leaves a tombstone.
# expect sale/invariants: proven
topics:
  booked: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
flows:
  sale: {key: order_id, counters: [cancelled, held, released], final_state: row.cancelled == 0 or row.held == row.released}
services:
  orders:
    tables: {orders: {key: order_id, columns: {open: bool}, initial: absent}}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{transaction: [{insert: orders, key: input.order_id, values: {open: true}, on_conflict: ignore, as: won}, {if: won, then: [{publish: booked, outbox: events, values: {order_id: input.order_id}}]}]}]
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{transaction: [{update: orders, key: input.order_id, where: row.open, set: {open: false}, as: won, counts: {sale.cancelled: input.order_id}}, {if: won, then: [{publish: cancelled, outbox: events, values: {order_id: input.order_id}}]}]}]
  stock:
    tables: {holds: {key: order_id, columns: {active: bool}, initial: absent}}
    operations:
      hold: {subscribe: booked, steps: [{insert: holds, key: input.order_id, values: {active: true}, on_conflict: ignore, counts: {sale.held: input.order_id}}]}
      release: {subscribe: cancelled, steps: [{insert: holds, key: input.order_id, values: {active: false}, on_conflict: ignore}, {update: holds, key: input.order_id, where: row.active, set: {active: false}, counts: {sale.released: input.order_id}}]}
runtime:
  operations:
    stock.hold: {delivery: at_least_once}
    stock.release: {delivery: at_least_once}
