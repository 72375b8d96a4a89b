# A refund follows its charge on an ordered topic; the bug's outbox is unordered.
# expect sale/invariants: disproven
topics:
  commands: {fields: {order_id: string, action: [charge, refund]}, identity: [order_id, action]}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, refunded], invariant: row.refunded <= row.charged, covers: psp}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [placed, cancelled]}, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, values: {status: placed}, on_conflict: ignore, as: won}
              - {if: won, then: [{publish: commands, outbox: events, values: {order_id: input.order_id, action: charge}}]}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == placed, set: {status: cancelled}, as: won}
              - {if: won, then: [{publish: commands, outbox: events, values: {order_id: input.order_id, action: refund}}]}
  billing:
    operations:
      apply:
        subscribe: commands
        steps:
          - if: input.action == charge
            then: [{call: psp, key: [charge, input.order_id], counts: {sale.charged: input.order_id}}]
            else: [{call: psp, key: [refund, input.order_id], counts: {sale.refunded: input.order_id}}]
runtime:
  topics: {commands: {ordering: {key: order_id}}}
  outboxes: {orders.events: {ordering: none}}
  pools: {workers: {concurrency: 1, handoff: exclusive}}
  operations:
    billing.apply: {delivery: at_least_once, pool: workers, routing: {key: order_id}, after_failure: block}
