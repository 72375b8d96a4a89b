# The callee returns `declined` from the row that stores the outcome, and its caller ships without testing that.
# expect orders.place/recoverability: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: order_id, columns: {outcome: [ok, declined]}, initial: absent}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {insert: payments, key: input.order_id, values: {outcome: charge.outcome}, on_conflict: ignore}
          - {read: payments, key: input.order_id, as: payment}
          - {if: payment.outcome == declined, then: {return: declined}}
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: billing.charge, values: {order_id: input.order_id}}
          - {call: carrier, key: input.order_id}
