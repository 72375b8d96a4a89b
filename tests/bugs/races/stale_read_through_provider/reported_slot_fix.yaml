# No booking changes the answer for another order.
# expect shop.book/race_freedom: proven
externals:
  slots: {idempotency: read_only, outcomes: [free, full]}
  carrier: {idempotency: by_key, once_per: step, on_mismatch: replay}
services:
  shop:
    operations:
      book:
        request: {fields: {order_id: string, depot: string}, identity: order_id}
        steps:
          - {call: slots, values: {depot: input.depot}, as: answer}
          - {if: answer.outcome == full, then: {return: full, abandoned: true}}
          - {call: carrier, key: input.order_id, values: {slot: answer.slot}}
runtime:
  externals:
    slots: {dependent_answers: excluded}
