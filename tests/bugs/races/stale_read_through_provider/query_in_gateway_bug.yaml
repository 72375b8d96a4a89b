# A gateway reports the last free slot to two orders.
# expect shop.book/race_freedom: unknown
externals:
  slots: {idempotency: read_only, outcomes: [free, full]}
  carrier: {idempotency: by_key, once_per: step}
services:
  shop:
    operations:
      book:
        request: {fields: {order_id: string, depot: string}, identity: order_id}
        steps:
          - {call: gateway.ask, values: {order_id: input.order_id, depot: input.depot}, as: answer}
          - {if: answer.outcome == full, then: {return: full, abandoned: true}}
          - {call: carrier, key: input.order_id}
  gateway:
    operations:
      ask:
        request: {fields: {order_id: string, depot: string}, identity: order_id}
        steps:
          - {call: slots, values: {depot: input.depot}, as: answer}
          - {if: answer.outcome == full, then: {return: full}}
