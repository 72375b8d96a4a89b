# expect billing.charge/recoverability: disproven
# The consumer refunds, but the source can run again and ship the order.
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  dead_orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: {topic: orders, dead_letters: dead_orders}
        steps:
          - {call: psp, key: [charge, input.order_id], as: payment}
          - {call: carrier, key: input.order_id}
      refund:
        subscribe: dead_orders
        steps: {call: psp, key: [refund, input.order_id], values: {action: refund}, compensates: payment}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.refund: {delivery: at_least_once}
