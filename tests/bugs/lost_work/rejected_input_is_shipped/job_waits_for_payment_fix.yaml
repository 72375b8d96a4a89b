# The job is enqueued first, and its poller selects it only once it is paid.
# expect shop.place/recoverability: proven
topics:
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [new, paid, sent]}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: jobs, key: input.order_id, values: {status: new}, on_conflict: ignore}
          - {call: psp, key: input.order_id, as: payment}
          - {if: payment.outcome == declined, then: {return: declined, rejected: true}}
          - {update: jobs, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        poll: {table: jobs, where: row.status == paid}
        steps:
          - {publish: shipments, values: {order_id: input.order_id}}
          - {update: jobs, key: input.order_id, set: {status: sent}}
