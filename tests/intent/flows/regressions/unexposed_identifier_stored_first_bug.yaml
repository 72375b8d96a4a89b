# A draft with the id is committed first, where a query can read it.
# The labels are model-labelled.
# expect sale/invariants: disproven
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [placed, cancelled], before: {placed: row.cancelled == 0}, covers: carrier}
services:
  orders:
    tables:
      drafts: {key: order_id, initial: absent}
      orders: {key: order_id, initial: absent}
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        requires: {idempotency: false}
        steps:
          - let: {order_id: fresh()}
          - {insert: drafts, key: order_id}
          - {insert: orders, key: order_id, counts: {sale.placed: order_id}}
          - {return: ok, values: {order_id: order_id}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: carrier, key: input.order_id, counts: {sale.cancelled: input.order_id}}
runtime: {operations: {orders.place: {routing: round_robin}, orders.cancel: {routing: round_robin}}}
