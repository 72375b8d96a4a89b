# The control for: two disputes of one charged order each refund it, and an `assume` puts the charge first.
# expect sale/invariants: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  disputes: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [charged, disputed, refunded]
    invariant: [row.charged <= 1, row.refunded <= row.charged]
    assume: {invariant: row.disputed == 0 or row.charged >= 1}
    covers: psp
    bounds: {inputs: 3}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: [charge, input.order_id], counts: {sale.charged: input.order_id}}
      refund:
        subscribe: disputes
        counts: {sale.disputed: input.order_id}
        steps:
          - {call: psp, key: [refund, input.event_id], counts: {sale.refunded: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.refund: {delivery: at_least_once}
