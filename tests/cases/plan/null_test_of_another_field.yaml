# No subscriber expects null in the key.
# expect billing.capture/idempotency: proven
topics:
  orders: {fields: {order_id: string, payment_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  billing:
    operations:
      capture: {subscribe: orders, steps: {call: psp, key: input.order_id}}
  reminders:
    operations:
      remind:
        subscribe: orders
        steps: {if: input.payment_id == null, then: {call: mailer, key: input.order_id}}
