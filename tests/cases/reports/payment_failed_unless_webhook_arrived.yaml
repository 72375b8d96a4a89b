# The proposed fix looks for a stored webhook after the timeout. One that has not arrived still
# leads to a second charge.
# expect shop.pay/idempotency: disproven
topics:
  succeeded_intents: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  shop:
    tables:
      webhooks: {key: order_id, initial: absent, bookkeeping: true}
      orders: {key: order_id, columns: {status: [pending, failed, paid]}, initial: {status: pending}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == paid, then: {return: ok}}
          - call: psp
            key: input.order_id
            on_timeout:
              - {read: webhooks, key: input.order_id, as: webhook}
              - if: not exists(webhook)
                then:
                  - {update: orders, key: input.order_id, set: {status: failed}}
                  - fail: payment_error
          - {update: orders, key: input.order_id, set: {status: paid}}
      confirm:
        subscribe: succeeded_intents
        steps:
          - {insert: webhooks, key: input.order_id, on_conflict: ignore}
          - {update: orders, key: input.order_id, set: {status: paid}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {delivery: at_least_once, routing: round_robin}
