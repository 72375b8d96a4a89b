# `pending` overwrites the `paid` of a webhook, whose handler fails if its receipt is throttled.
# expect shop.pay/race_freedom: not_proven
topics:
  hooks:
    fields: {event_id: string, order_id: string}
    identity: event_id
externals:
  psp:
    idempotency: by_key
    once_per: order_id
    transient_outcomes: [throttled_429]
  mailer:
    idempotency: by_key
    once_per: step
    transient_outcomes: [throttled_429]
services:
  shop:
    tables:
      payments:
        key: order_id
        columns:
          status: [new, pending, paid]
        initial: {status: new}
      inbox:
        key: [handler, id]
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {call: psp, key: input.order_id, as: earlier_0}
        - if: earlier_0.outcome == throttled_429
          then:
          - {fail: throttled}
        - transaction:
          - insert: inbox
            key: [pay, input.order_id]
            on_conflict: ignore
            as: is_first
          - if: is_first
            then:
            - update: payments
              key: input.order_id
              set: {status: pending}
      confirm:
        subscribe: hooks
        steps:
        - {call: mailer, key: input.event_id, as: earlier_1}
        - if: earlier_1.outcome == throttled_429
          then:
          - {fail: throttled}
        - transaction:
          - insert: inbox
            key: [confirm, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: is_first
            then:
            - update: payments
              key: input.order_id
              set: {status: paid}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
