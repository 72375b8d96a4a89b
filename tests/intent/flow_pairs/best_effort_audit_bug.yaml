# A payment must be booked; the bug's relay in the middle is at most once.
# expect sale/invariants: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  entries: {fields: {order_id: string}, identity: order_id}
flows:
  sale: {key: order_id, counters: [paid, booked], final_state: row.paid == row.booked}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: payments, key: input.order_id, on_conflict: ignore, counts: {sale.paid: input.order_id}}
              - {publish: paid, outbox: events, values: {order_id: input.order_id}}
  relay:
    operations:
      forward: {subscribe: paid, steps: [{publish: entries, values: {order_id: input.order_id}}]}
  ledger:
    tables:
      entries: {key: order_id, initial: absent}
    operations:
      book: {subscribe: entries, steps: [{insert: entries, key: input.order_id, on_conflict: ignore, counts: {sale.booked: input.order_id}}]}
runtime:
  operations:
    relay.forward: {delivery: at_most_once}
    ledger.book: {delivery: at_least_once}
