# The message carries the outcome of the charge, but the subscriber ships without testing it.
# expect billing.charge/recoverability: not_proven
topics:
  results: {fields: {order_id: string, outcome: [ok, declined]}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {publish: results, values: {order_id: input.order_id, outcome: charge.outcome}}
  shipping:
    operations:
      ship:
        subscribe: results
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once}
