# The webhook voids its capture and still sets the mark on which the redirect skips.
# expect shop.on_redirect/recoverability: not_proven
topics:
  authorizations: {fields: {intent_id: string}, identity: intent_id}
externals:
  captures: {idempotency: by_key}
  voids: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: intent_id, columns: {status: [pending, paid]}, initial: {status: pending}}
    operations:
      on_redirect:
        request: {fields: {intent_id: string}, identity: intent_id}
        steps:
          - {read: orders, key: input.intent_id, as: order}
          - {if: order.status == paid, then: {return: ok}}
          - {call: captures, key: input.intent_id}
          - {update: orders, key: input.intent_id, set: {status: paid}}
      on_webhook:
        subscribe: authorizations
        steps:
          - {call: captures, key: input.intent_id, as: capture}
          - {call: voids, key: input.intent_id, compensates: capture}
          - {update: orders, key: input.intent_id, set: {status: paid}}
runtime:
  operations:
    shop.on_redirect: {routing: round_robin}
    shop.on_webhook: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
