# expect exit: 0
externals:
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [paid, shipped]
    before: {shipped: row.paid >= 1}
    covers: carrier
topics:
  ready:
    fields: {order_id: string}
    identity: order_id
services:
  orders:
    tables:
      payments:
        key: [order_id, payment_id]
        initial: absent
    operations:
      record:
        request:
          fields: {order_id: string, payment_id: string}
          identity: [order_id, payment_id]
        steps:
          insert: payments
          key: [input.order_id, input.payment_id]
          on_conflict: ignore
          counts: {sale.paid: input.order_id}
      ship:
        subscribe: ready
        steps:
        - {read: payments, prefix: input.order_id, as: found}
        - if: found.count == 0
          then: {fail: unpaid}
        - call: carrier
          key: input.order_id
          counts: {sale.shipped: input.order_id}
      zpeek:
        request:
          fields: {p: string, q: string}
          identity: p
        steps:
        - read: payments
          key: ['derive(zz, input.p, input.q)', input.p]
runtime:
  operations:
    orders.ship: {delivery: at_least_once}
