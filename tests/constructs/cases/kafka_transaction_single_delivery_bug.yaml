# `at_most_once` stands for "exactly once" here, but an aborted transaction repeats the call.
# expect shop.pay/idempotency: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id, duplicate_records: excluded}
  receipts: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: step}
services:
  shop:
    operations:
      pay:
        subscribe: {topic: orders, transactional: true}
        steps:
          - {call: psp}
          - {publish: receipts, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.pay: {delivery: at_most_once}
