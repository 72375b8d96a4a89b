# A webhook names the provider's payment identifier and ships too, under its own key.
# expect sale/invariants: disproven
topics:
  webhooks: {fields: {payment_id: string}, identity: payment_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [shipped], invariant: row.shipped <= 1, covers: carrier}
services:
  billing:
    tables: {payments: {key: payment_id, columns: {order_id: string}, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - {insert: payments, key: payment.id, values: {order_id: input.order_id}, on_conflict: ignore}
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
      on_webhook:
        subscribe: webhooks
        steps:
          - {read: payments, key: input.payment_id, as: stored}
          - {if: exists(stored), then: [{call: carrier, key: input.payment_id, counts: {sale.shipped: stored.order_id}}]}
runtime:
  operations:
    billing.on_webhook: {delivery: at_least_once}
