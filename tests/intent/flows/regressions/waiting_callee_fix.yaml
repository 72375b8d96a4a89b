# A durable callee waits for a signal between its charge and its shipment.
# expect sale/invariants: proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, shipped], invariant: [row.shipped <= row.charged, row.charged <= 1], covers: [psp, carrier]}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps: {call: fulfilment.run, values: {order_id: input.order_id}, on_timeout: {return: pending}}
  fulfilment:
    operations:
      run:
        request: {fields: {order_id: string}, identity: order_id}
        durable: true
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {wait: packed}
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
      pack:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {signal: run, name: packed, key: input.order_id}
runtime:
  operations:
    fulfilment.run: {restarts: excluded}
    shop.place: {delivery: at_least_once}
