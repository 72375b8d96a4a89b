# Each click tests that the order is open and charges through a gateway service under its own key. A webhook marks it paid.
# expect shop.pay/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  webhooks: {fields: {order_id: string}, identity: [order_id]}
services:
  gateway:
    operations:
      charge:
        request: {fields: {key: string, order_id: string}, identity: [key]}
        steps:
        - {call: psp, key: input.key, values: {order_id: input.order_id}}
  shop:
    tables:
      orders: {key: [order_id], columns: {status: [open, paid]}, initial: present}
    operations:
      pay:
        request: {fields: {click_id: string, order_id: string}, identity: [click_id]}
        steps:
        - {read: orders, key: input.order_id, as: order}
        - {if: order.status == open, then: [{call: gateway.charge, values: {key: input.click_id, order_id: input.order_id}}]}
      on_paid:
        subscribe: webhooks
        steps:
        - {update: orders, key: input.order_id, where: row.status == open, set: {status: paid}}
runtime:
  operations:
    gateway.charge: {routing: round_robin}
    shop.pay: {routing: round_robin}
    shop.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
