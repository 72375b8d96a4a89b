# The provider forgets the key, so the resent call does work after the id has been exposed.
# The labels are model-labelled.
# expect sale/invariants: not_proven
externals:
  carrier: {idempotency: by_key, retention: 1h}
flows:
  sale: {key: order_id, counters: [placed, cancelled], before: {placed: row.cancelled == 0}, covers: carrier}
services:
  orders:
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        requires: {idempotency: false}
        steps:
          - let: {order_id: fresh()}
          - {call: carrier, key: [place, order_id], retry: true, counts: {sale.placed: order_id}}
          - {return: ok, values: {order_id: order_id}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: carrier, key: input.order_id, counts: {sale.cancelled: input.order_id}}
runtime: {operations: {orders.place: {routing: round_robin}, orders.cancel: {routing: round_robin}}}
