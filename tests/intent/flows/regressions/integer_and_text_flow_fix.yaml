# The control for: one entity is an integer in one count and text in another.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [shipped, refunded], invariant: row.shipped + row.refunded <= 1, covers: [psp, carrier]}
services:
  orders:
    tables:
      requests: {key: request_id, initial: absent}
    operations:
      place:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: placed, outbox: o, values: {order_id: fresh()}}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id, counts: {sale.refunded: input.order_id}}
  shipping:
    operations:
      ship:
        subscribe: placed
        steps: {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime: {operations: {shipping.ship: {delivery: at_least_once}}}
