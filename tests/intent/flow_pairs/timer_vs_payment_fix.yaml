# A timer expires unpaid orders while the payment arrives; the bug's timer does not test the status again.
# expect order/invariants: proven
topics:
  confirmed: {fields: {order_id: string}, identity: order_id}
  lapsed: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
  stock: {idempotency: by_key}
flows:
  order: {key: order_id, counters: [shipped, released], invariant: row.shipped + row.released <= 1, covers: [carrier, stock]}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, lapsed]}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}]
      confirm:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}, as: won}
              - {if: won, then: [{publish: confirmed, outbox: events, values: {order_id: input.order_id}}]}
      expire:
        poll: {table: orders, where: row.status == new and expired()}
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: lapsed}, as: won}
              - {if: won, then: [{publish: lapsed, outbox: events, values: {order_id: input.order_id}}]}
  warehouse:
    operations:
      ship: {subscribe: confirmed, steps: [{call: carrier, key: input.order_id, counts: {order.shipped: input.order_id}}]}
      release: {subscribe: lapsed, steps: [{call: stock, key: input.order_id, counts: {order.released: input.order_id}}]}
runtime:
  operations:
    warehouse.ship: {delivery: at_least_once}
    warehouse.release: {delivery: at_least_once}
