# The provider's webhook names the identifier that its call returned.
# expect shop.confirm/idempotency: not_proven
topics:
  confirmations: {fields: {payment_id: string}, identity: payment_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: none}
services:
  shop:
    tables:
      payments: {key: payment_id, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - {insert: payments, key: payment.id, on_conflict: ignore}
      confirm:
        subscribe: confirmations
        steps:
          - {read: payments, key: input.payment_id, as: payment}
          - {if: exists(payment), then: {call: carrier}}
runtime:
  operations: {shop.confirm: {delivery: at_least_once, early_inputs: excluded}}
