# The repair of: a confirmation is assumed to follow the charge, and two of them ship twice.
# expect sale/invariants: proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  confirmations: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [charged, confirmed, shipped]
    final_state: row.shipped == row.charged
    assume: {final_state: (row.charged >= 1) == (row.confirmed >= 1)}
    covers: carrier
services:
  billing:
    operations:
      charge: {subscribe: orders, steps: {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}}
      ship:
        subscribe: confirmations
        counts: {sale.confirmed: input.order_id}
        steps: {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.ship: {delivery: at_least_once}
