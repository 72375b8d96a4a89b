# `pending` overwrites the `paid` of a webhook, whose handler first sends a receipt.
# expect shop.pay/race_freedom: not_proven
topics:
  hooks: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  mailer: {idempotency: by_key, once_per: step}
services:
  shop:
    tables:
      payments: {key: order_id, columns: {status: [new, pending, paid]}, initial: {status: new}}
      inbox: {key: [handler, id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
          - transaction:
              - {insert: inbox, key: [pay, input.order_id], on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: payments, key: input.order_id, set: {status: pending}}}
      confirm:
        subscribe: hooks
        steps:
          - {call: mailer, key: input.event_id}
          - transaction:
              - {insert: inbox, key: [confirm, input.event_id], on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: payments, key: input.order_id, set: {status: paid}}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
