# A request and a webhook both set `paid`, and either can be first.
# The labels are model-labelled.
# expect shop.pay/recoverability: not_disproven
topics:
  succeeded_intents: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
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
              - fail: payment_error
          - {update: orders, key: input.order_id, set: {status: paid}}
      confirm:
        subscribe: succeeded_intents
        steps: {update: orders, key: input.order_id, set: {status: paid}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {delivery: at_least_once, routing: round_robin}
