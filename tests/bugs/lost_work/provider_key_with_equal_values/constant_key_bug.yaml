# The provider key is a literal.
# expect shop.pay/recoverability: not_proven
topics:
  pay_events:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables: {}
    operations:
      pay:
        subscribe: pay_events
        steps:
        - call: psp
          key: '''charge'''
          values: {amount: 5}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
