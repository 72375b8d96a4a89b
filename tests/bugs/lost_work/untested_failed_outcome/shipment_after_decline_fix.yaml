# A declined order is not shipped.
# expect shop.order/recoverability: proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined, transient_outcomes: unavailable}
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {if: charge.outcome == unavailable, then: {fail: try_again}}
          - {if: charge.outcome == declined, then: {return: declined}}
          - {call: carrier, key: input.order_id}
