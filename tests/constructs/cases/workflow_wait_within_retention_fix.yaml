# expect billing.charge/idempotency: proven
# The wait and the retries end before the provider forgets the key.
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        durable: true
        steps:
          - {call: psp, key: input.order_id}
          - {wait: confirmed, timeout: 2h, as: is_confirmed}
          - {if: not is_confirmed, then: {call: psp, key: input.order_id}}
      confirm:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {signal: charge, name: confirmed, key: input.order_id}
runtime: {operations: {billing.charge: {retry_window: 1h, restarts: excluded}}}
