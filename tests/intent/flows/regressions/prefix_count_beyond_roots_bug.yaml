# From the tenth payment of an order on, a second key ships it again.
# The labels are model-labelled.
# expect sale/invariants: not_proven
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: shipped, invariant: row.shipped <= 1, covers: carrier}
services:
  orders:
    tables:
      payments: {key: [order_id, payment_id], initial: absent}
    operations:
      record:
        request: {fields: {order_id: string, payment_id: string}, identity: [order_id, payment_id]}
        steps:
          - {insert: payments, key: [input.order_id, input.payment_id], on_conflict: ignore}
          - {read: payments, prefix: input.order_id, as: found}
          - let: {is_large: found.count >= 10}
          - {call: carrier, key: [input.order_id, is_large], counts: {sale.shipped: input.order_id}}
