externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
  customs: {idempotency: by_key, once_per: step}
  carrier: {idempotency: by_key, once_per: step}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
          - {call: customs, key: input.order_id}
          - {call: carrier, key: input.order_id}
