# A merchant switches provider between a timeout and the retry; the setting's row needs a setup root.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string, merchant_id: string}, identity: order_id}
externals:
  stripe: {idempotency: by_key}
  adyen: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: [stripe, adyen]}
services:
  billing:
    tables: {settings: {key: merchant_id, columns: {provider: [stripe, adyen]}, initial: absent}}
    operations:
      configure:
        request: {fields: {request_id: string, merchant_id: string, provider: [stripe, adyen]}, identity: request_id}
        steps: [{insert: settings, key: input.merchant_id, values: {provider: input.provider}, on_conflict: update}]
      pay:
        subscribe: placed
        steps:
          - {read: settings, key: input.merchant_id, as: setting}
          - {if: not exists(setting), then: [{fail: unconfigured}]}
          - if: setting.provider == stripe
            then: [{call: stripe, key: input.order_id, counts: {sale.charged: input.order_id}}]
            else: [{call: adyen, key: input.order_id, counts: {sale.charged: input.order_id}}]
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
