# A direct publish inside a transaction ships an order whose payment row rolls back.
# expect sale/invariants: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [paid, shipped], before: {shipped: row.paid == 1}, covers: carrier}
services:
  billing:
    tables: {payments: {key: order_id, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: payments, key: input.order_id, on_conflict: ignore, counts: {sale.paid: input.order_id}}
              - {publish: paid, values: {order_id: input.order_id}}
  shipping:
    operations:
      ship: {subscribe: paid, steps: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once}
