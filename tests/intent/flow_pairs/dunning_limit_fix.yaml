# After five failed attempts a poller switches to an invoice, although a timed-out charge may have been applied.
# expect sale/invariants: proven
topics:
  invoices: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  collector: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: [psp, collector]}
services:
  billing:
    tables: {jobs: {key: order_id, columns: {tries: int, done: bool}, initial: absent}}
    operations:
      enqueue: {request: {fields: {order_id: string}, identity: order_id}, steps: [{insert: jobs, key: input.order_id, values: {tries: 0, done: false}, on_conflict: ignore}]}
      work:
        poll: {table: jobs, where: not row.done}
        steps:
          - if: input.tries >= 5
            then: [{publish: invoices, values: {order_id: input.order_id}}]
            else: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}, on_timeout: [{update: jobs, key: input.order_id, set: {tries: row.tries + 1}}, {fail: later}]}]
          - {update: jobs, key: input.order_id, set: {done: true}}
  collections:
    operations:
      collect: {subscribe: invoices, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
runtime:
  operations:
    collections.collect: {delivery: at_least_once}
