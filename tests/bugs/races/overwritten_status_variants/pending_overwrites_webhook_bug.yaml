# The request stores running after its call, over the done of a fast webhook.
# expect shop.pay/race_freedom: not_proven
topics:
  hooks:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      jobs:
        key: [order_id]
        columns:
          status: [new, running, done, failed]
        initial: absent
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - insert: jobs
          values: {status: new}
          on_conflict: ignore
          key: [input.order_id]
        - {call: psp, key: input.order_id}
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - update: jobs
              set: {status: running}
              key: [input.order_id]
      confirm:
        subscribe: hooks
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - update: jobs
              set: {status: done}
              key: [input.order_id]
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
