# A row records the payment.
# expect billing.charge/idempotency: proven
topics:
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  shop:
    operations:
      remind:
        request: {fields: {reminder_id: string, order_id: string}, identity: reminder_id}
        requires: {idempotency: {key: order_id}}
        steps: {publish: charges, values: {order_id: input.order_id}}
  billing:
    tables:
      paid: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      charge:
        subscribe: charges
        steps:
          - {read: paid, key: input.order_id, as: payment}
          - {if: exists(payment), then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {insert: paid, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
