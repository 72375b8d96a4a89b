# Two cancellations refund twice, after a payment on the same topic.
# expect psp/once_per: disproven
topics:
  order_events:
    fields: {event_id: string, order_id: string}
    identity: event_id
    messages: {paid: {}, cancelled: {}}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      record:
        subscribe: {topic: order_events, messages: paid}
        steps:
          - {insert: payments, key: input.order_id, on_conflict: ignore}
      refund:
        subscribe: {topic: order_events, messages: cancelled}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: not exists(payment), then: {fail: not_paid_yet}}
          - {call: psp, key: input.event_id, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.record: {delivery: at_least_once}
    billing.refund: {delivery: at_least_once}
