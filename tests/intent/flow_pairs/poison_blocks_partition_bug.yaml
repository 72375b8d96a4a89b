# A blocking consumer fails for ever on a refund that precedes its charge in the partition; the fix requeues.
# expect sale/invariants: disproven
topics:
  commands: {fields: {order_id: string, action: [charge, refund]}, identity: [order_id, action]}
flows:
  sale: {key: order_id, counters: [requested, charged], final_state: row.requested == row.charged}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        counts: {sale.requested: input.order_id}
        steps:
          - {publish: commands, values: {order_id: input.order_id, action: refund}}
          - {publish: commands, values: {order_id: input.order_id, action: charge}}
  billing:
    tables:
      payments: {key: order_id, columns: {refunded: bool}, initial: absent}
    operations:
      apply:
        subscribe: commands
        steps:
          - if: input.action == charge
            then: [{insert: payments, key: input.order_id, values: {refunded: false}, on_conflict: ignore, counts: {sale.charged: input.order_id}}]
            else:
              - {update: payments, key: input.order_id, set: {refunded: true}, as: found}
              - {if: not found, then: [{fail: early}]}
runtime:
  topics: {commands: {ordering: {key: order_id}, publish_order: preserved}}
  pools: {workers: {concurrency: 1, handoff: exclusive}}
  operations:
    billing.apply: {delivery: at_least_once, pool: workers, routing: {key: order_id}, after_failure: block}

