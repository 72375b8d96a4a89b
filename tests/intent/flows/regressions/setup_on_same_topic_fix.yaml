# The control for: two cancellations refund twice, after a payment on the same topic.
# expect psp/once_per: disproven
topics:
  paid: {fields: {event_id: string, order_id: string}, identity: event_id}
  cancelled: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      record:
        subscribe: paid
        steps:
          - {insert: payments, key: input.order_id, on_conflict: ignore}
      refund:
        subscribe: cancelled
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: not exists(payment), then: {fail: not_paid_yet}}
          - {call: psp, key: input.event_id, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.record: {delivery: at_least_once}
    billing.refund: {delivery: at_least_once}
