# An account is created, and closed between a timeout and the retry, which then skips the shipment of a charged order.
# expect sale/invariants: proven
topics:
  placed: {fields: {order_id: string, customer_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, shipped], final_state: row.charged == row.shipped, covers: [psp, carrier]}
services:
  billing:
    tables: {accounts: {key: customer_id, columns: {note: string}, initial: absent}}
    operations:
      open: {request: {fields: {customer_id: string}, identity: customer_id}, steps: [{insert: accounts, key: input.customer_id, values: {note: opened}, on_conflict: ignore}]}
      close: {request: {fields: {customer_id: string}, identity: customer_id}, steps: [{update: accounts, key: input.customer_id, set: {note: closed}}]}
      pay:
        subscribe: placed
        steps:
          - {read: accounts, key: input.customer_id, as: account}
          - {if: not exists(account), then: [{return: ok}]}
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {publish: paid, values: {order_id: input.order_id}}
  shipping:
    operations:
      ship: {subscribe: paid, steps: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once, pool: workers, routing: {key: order_id}}
    shipping.ship: {delivery: at_least_once}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
