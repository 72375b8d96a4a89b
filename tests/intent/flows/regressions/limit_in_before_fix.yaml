# The control for: no step limits the charges, whose `before` tests their own counter.
# expect sale/invariants: disproven
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int}, identity: event_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged], before: {charged: row.charged < 2}, covers: psp}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.event_id, counts: {sale.charged: input.order_id}}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
