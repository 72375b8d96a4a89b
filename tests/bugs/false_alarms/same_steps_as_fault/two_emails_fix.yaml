# Correct: two services each send their own email for an order.
# expected failure: a faulty design has the same steps
# expect shop.confirm/idempotency: proven
topics:
  orders: {fields: {order_id: string, total: int, email: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key}
services:
  billing:
    operations:
      receipt:
        subscribe: orders
        steps: [{call: mailer, key: [input.order_id, receipt], values: {to: input.email, total: input.total}}]
  shop:
    operations:
      confirm:
        subscribe: orders
        steps: [{call: mailer, key: [input.order_id, confirmation], values: {to: input.email, total: input.total}}]
runtime: {operations: {billing.receipt: {delivery: at_least_once}, shop.confirm: {delivery: at_least_once}}}
