# The job is enqueued before the payment, and its poller publishes the shipment.
# expect shop.place/recoverability: not_proven
topics:
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
          - {call: psp, key: input.order_id, as: payment}
          - {if: payment.outcome == declined, then: {return: declined, rejected: true}}
      ship:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - {publish: shipments, values: {order_id: input.order_id}}
          - {update: jobs, key: input.order_id, set: {is_done: true}}
