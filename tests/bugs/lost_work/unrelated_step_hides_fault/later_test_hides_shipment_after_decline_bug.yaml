# The shipment follows a declined charge. Only the later email tests the outcome.
# expect orders.place/recoverability: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: order_id}
  mailer: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {call: carrier, key: input.order_id}
          - {if: charge.outcome == declined, then: {return: declined}}
          - {call: mailer, key: input.order_id}
