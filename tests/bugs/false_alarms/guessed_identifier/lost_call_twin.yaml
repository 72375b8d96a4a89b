# The id first leaves in a call, or in the message that replaces a lost call.
# expected failure: a call that was lost counts as an exposure of its values
# The labels are model-labelled.
# expect sale/invariants: not_disproven
topics:
  retries: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: step}
  refunds: {idempotency: by_key, once_per: step}
flows:
  sale: {key: order_id, counters: [placed, queued, cancelled], before: {queued: row.placed == 1 or row.cancelled == 0}}
services:
  orders:
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        steps:
          - let: {order_id: fresh()}
          - call: carrier
            key: order_id
            counts: {sale.placed: order_id}
            on_timeout: {publish: retries, values: {order_id: order_id}, counts: {sale.queued: order_id}}
          - {return: ok, values: {order_id: order_id}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: refunds, key: input.order_id, counts: {sale.cancelled: input.order_id}}
runtime: {operations: {orders.place: {routing: round_robin}, orders.cancel: {routing: round_robin}}}
