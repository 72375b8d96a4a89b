# A redirect and a webhook each capture an unpaid order under one key, and the redirect also reads a setting. That is correct.
# expect shop.on_redirect/recoverability: proven
topics:
  authorizations: {fields: {intent_id: string}, identity: intent_id}
externals:
  captures: {idempotency: by_key}
services:
  shop:
    tables:
      settings: {key: name, columns: {is_enabled: bool}, initial: present}
      orders: {key: intent_id, columns: {status: [pending, paid]}, initial: {status: pending}}
    operations:
      on_redirect:
        request: {fields: {intent_id: string}, identity: intent_id}
        steps:
          - {read: settings, key: redirects, as: setting}
          - {if: not setting.is_enabled, then: {return: ok}}
          - {read: orders, key: input.intent_id, as: order}
          - {if: order.status == paid, then: {return: ok}}
          - {call: captures, key: input.intent_id}
          - {update: orders, key: input.intent_id, set: {status: paid}}
      on_webhook:
        subscribe: authorizations
        steps:
          - {read: orders, key: input.intent_id, as: order}
          - {if: order.status == paid, then: {return: ok}}
          - {call: captures, key: input.intent_id}
          - {update: orders, key: input.intent_id, set: {status: paid}}
runtime:
  operations:
    shop.on_redirect: {routing: round_robin}
    shop.on_webhook: {delivery: at_least_once, routing: round_robin}
