# refunds looks up the charge that billing made, and pays out without a key. A redelivery pays
# twice.
# expect refunds.refund/idempotency: not_proven
# expected failure: A `lookup` never finds a call that is made outside its slice, so all steps behind it are proven unchecked
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  cancellations: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  payouts: {idempotency: none}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: input.order_id}
  refunds:
    operations:
      refund:
        subscribe: cancellations
        steps:
          - {lookup: psp, key: input.order_id, as: payment}
          - if: exists(payment)
            then: {call: payouts, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    refunds.refund: {delivery: at_least_once}
