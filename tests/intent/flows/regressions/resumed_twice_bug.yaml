# A durable callee waits for a second signal, which its sender omits for some orders.
# expect sale/invariants: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  charged: {fields: {order_id: string}, identity: order_id}
  packed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, shipped], final_state: row.charged == row.shipped, covers: [psp, carrier]}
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
          - {publish: charged, values: {order_id: input.order_id}}
          - {wait: packed}
          - {publish: packed, values: {order_id: input.order_id}}
          - {wait: labelled}
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
      pack:
        subscribe: charged
        steps: {signal: run, name: packed, key: input.order_id}
      label:
        subscribe: packed
        steps: {if: input.order_id != "express", then: {signal: run, name: labelled, key: input.order_id}}
runtime:
  operations:
    fulfilment.run: {restarts: excluded}
    shop.place: {delivery: at_least_once}
    fulfilment.pack: {delivery: at_least_once}
    fulfilment.label: {delivery: at_least_once}
