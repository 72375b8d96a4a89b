# Each period sends a callee the same request, with a literal amount.
# expect shop.renew/recoverability: not_proven
topics:
  renew_events:
    fields: {subscription_id: string, period: string}
    identity: [subscription_id, period]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables: {}
    operations:
      renew:
        subscribe: renew_events
        steps:
        - call: pay.charge
          values: {request_id: input.subscription_id, amount: 999}
  pay:
    tables: {}
    operations:
      charge:
        request:
          fields: {request_id: string, amount: int}
          identity: [request_id]
        steps:
        - call: psp
          key: input.request_id
          values: {amount: input.amount}
runtime:
  operations:
    shop.renew: {delivery: at_least_once, early_inputs: excluded}
