# Pay (counted), then two concurrent refund requests with keys of their own.
# expect sale/invariants: disproven
topics:
  refunds: {fields: {request_id: string, order_id: string}, identity: request_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, refunded], invariant: row.refunded <= row.charged, covers: psp}
services:
  orders:
    tables: {orders: {key: order_id, columns: {status: [paid, refunded]}, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: [charge, input.order_id], counts: {sale.charged: input.order_id}}
          - {insert: orders, key: input.order_id, values: {status: paid}, on_conflict: ignore}
      refund:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: orders, key: input.order_id, as: current}
              - if: current.status == paid
                then:
                  - {update: orders, key: input.order_id, set: {status: refunded}}
                  - {publish: refunds, outbox: events, values: {request_id: input.request_id, order_id: input.order_id}}
  gateway:
    operations:
      send: {subscribe: refunds, steps: [{call: psp, key: [refund, input.request_id], counts: {sale.refunded: input.order_id}}]}
runtime:
  pools: {w: {concurrency: 8}}
  operations:
    orders.refund: {pool: w, routing: round_robin}
    gateway.send: {delivery: at_least_once}
