# expect exit: 0
topics:
  orders: {fields: {order_id: string, payment_ref: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: input.payment_ref}
  reminders:
    operations:
      remind:
        subscribe: orders
        steps: {if: input.payment_ref == null, then: {call: mailer, key: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    reminders.remind: {delivery: at_least_once}
