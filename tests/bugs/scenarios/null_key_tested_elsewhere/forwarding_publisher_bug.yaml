# A publisher that only forwards its input must not hide that `payment_id` can be null.
# expect billing.charge/idempotency: unknown
topics:
  orders: {fields: {order_id: string, payment_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: input.payment_id}
  reminders:
    operations:
      remind:
        subscribe: orders
        steps: {if: input.payment_id == null, then: {call: mailer, key: input.order_id}}
  gateway:
    operations:
      forward:
        request: {fields: {order_id: string, payment_id: string}, identity: order_id}
        steps: {publish: orders, values: {order_id: input.order_id, payment_id: input.payment_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    reminders.remind: {delivery: at_least_once}
