# Two orders hear of the last free slot, and a subscriber books both.
# expect shop.book/race_freedom: unknown
topics:
  bookings: {fields: {order_id: string}, identity: order_id}
externals:
  slots: {idempotency: read_only, outcomes: [free, full]}
  carrier: {idempotency: by_key, once_per: step}
services:
  shop:
    operations:
      book:
        request: {fields: {order_id: string, depot: string}, identity: order_id}
        steps:
          - {call: slots, values: {depot: input.depot}, as: answer}
          - {if: answer.outcome == full, then: {return: full, abandoned: true}}
          - {publish: bookings, values: {order_id: input.order_id}}
  dispatch:
    operations:
      send: {subscribe: bookings, steps: {call: carrier, key: input.order_id}}
runtime:
  operations:
    dispatch.send: {delivery: at_least_once}
