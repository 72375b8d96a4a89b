# The job is enqueued before the payment, and its poller credits the account.
# expect shop.top_up/recoverability: not_proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent, bookkeeping: true}
      credits: {key: order_id, initial: absent}
    operations:
      top_up:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
          - {call: psp, key: input.order_id, as: payment}
          - {if: payment.outcome == declined, then: {return: declined, rejected: true}}
      credit:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - transaction:
              - {insert: credits, key: input.order_id, on_conflict: ignore}
              - {update: jobs, key: input.order_id, set: {is_done: true}}
