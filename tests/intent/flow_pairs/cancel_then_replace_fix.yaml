# Place, cancel and place again: the reused charge key ships without a payment. Three roots, by bounds.
# expect sale/invariants: proven
topics:
  placed: {fields: {request_id: string, order_id: string}, identity: request_id}
  cancelled: {fields: {request_id: string, order_id: string}, identity: request_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [placed, charged], final_state: row.placed == row.charged, covers: psp, bounds: {inputs: 3}}
services:
  orders:
    tables:
      orders: {key: order_id, initial: absent}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: first}
              - {if: not first, then: [{return: ok}]}
              - {insert: orders, key: input.order_id, on_conflict: ignore, as: won, counts: {sale.placed: input.order_id}}
              - {if: won, then: [{publish: placed, outbox: events, values: {request_id: input.request_id, order_id: input.order_id}}]}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{delete: orders, key: input.order_id}]
  billing:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: input.request_id, counts: {sale.charged: input.order_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}

