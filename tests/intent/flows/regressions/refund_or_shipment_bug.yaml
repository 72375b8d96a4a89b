# A shipment and a refund each need the payment on their own topic, and do not exclude each other.
# expect sale/invariants: not_proven
topics:
  events: {fields: {order_id: string, kind: [paid, packed, cancelled]}, identity: [order_id, kind]}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [refunded, shipped], invariant: row.refunded + row.shipped <= 1, covers: [psp, carrier]}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [paid, packed, cancelled]}, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - {if: input.kind == paid, then: [{insert: orders, key: input.order_id, values: {status: paid}, on_conflict: ignore}, {return: ok}]}
          - {update: orders, key: input.order_id, set: {status: input.kind}, as: is_mine}
          - {if: is_mine and input.kind == packed, then: {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}}
          - {if: is_mine and input.kind == cancelled, then: {call: psp, key: input.order_id, counts: {sale.refunded: input.order_id}}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
