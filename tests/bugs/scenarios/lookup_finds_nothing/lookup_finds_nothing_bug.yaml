# Billing charges. The refund service looks the charge up, and refunds without a key: each
# redelivery refunds again.
# expect refunds.refund/idempotency: not_proven
# expected failure: A `lookup` never finds a call that is made outside its slice, so all steps behind it are proven unchecked
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  cancellations: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  bank: {idempotency: none}
services:
  billing:
    operations:
      charge: {subscribe: orders, steps: {call: psp, key: input.order_id}}
  refunds:
    operations:
      refund:
        subscribe: cancellations
        steps:
          - {lookup: psp, key: input.order_id, as: charge}
          - if: exists(charge)
            then: {call: bank, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    refunds.refund: {delivery: at_least_once}
