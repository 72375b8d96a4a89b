# A reminder sends the charge again a month later, when the provider has forgotten its key.
# expected failure: An omitted `retention` means for ever, also if a sender repeats an identity.
# expect billing.charge/idempotency: not_proven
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
    operations:
      charge:
        subscribe: charges
        steps:
          - {call: psp, key: input.order_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
