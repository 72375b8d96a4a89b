# A job table with a TTL can lose a job before the poller runs.
# expect sale/invariants: disproven
externals:
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [ordered, shipped], final_state: row.shipped >= 1 or row.ordered == 0, covers: carrier}
services:
  shipping:
    tables:
      jobs: {key: order_id, columns: {done: bool}, initial: absent, retention: 1h}
    operations:
      enqueue:
        request: {fields: {order_id: string}, identity: order_id}
        counts: {sale.ordered: input.order_id}
        steps: [{insert: jobs, key: input.order_id, values: {done: false}, on_conflict: ignore}]
      work:
        poll: {table: jobs, where: not row.done}
        steps:
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
          - {update: jobs, key: input.order_id, set: {done: true}}

