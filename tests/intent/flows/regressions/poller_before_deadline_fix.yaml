# The control for: a poller with `not expired()` does work that breaks a requirement.
# expect sale/invariants: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  cancellations: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [refunded, shipped]
    invariant: row.refunded + row.shipped <= 1
    covers: [psp, carrier]
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [open, cancelled, shipped]}, initial: {status: open}}
    operations:
      cancel:
        subscribe: cancellations
        steps:
          - {update: orders, key: input.order_id, where: row.status != shipped, set: {status: cancelled}, as: is_cancelled}
          - {if: is_cancelled, then: {call: psp, key: input.order_id, counts: {sale.refunded: input.order_id}}}
      ship:
        subscribe: orders
        steps:
          - {update: orders, key: input.order_id, where: row.status != cancelled, set: {status: shipped}, as: is_shipped}
          - {if: is_shipped, then: {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}}
      reopen:
        poll: {table: orders, where: row.status == cancelled}
        steps:
          - {update: orders, key: input.order_id, where: row.status == cancelled, set: {status: open}}
runtime:
  operations:
    orders.cancel: {delivery: at_least_once}
    orders.ship: {delivery: at_least_once}
