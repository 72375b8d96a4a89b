# A cancellation that overtakes its order is acknowledged, and the booking stays open.
# expect dispatch.on_event/recoverability: not_proven
# expected failure: One handler for several kinds of event is never tested for early inputs, so a cancellation that overtakes its order is lost
topics:
  order_events: {fields: {event_id: string, order_id: string, kind: [placed, cancelled]}, identity: event_id}
services:
  dispatch:
    tables:
      bookings: {key: order_id, columns: {status: [open, cancelled]}, initial: absent}
    operations:
      on_event:
        subscribe: order_events
        steps:
          - match: input.kind
            cases:
              placed: {insert: bookings, key: input.order_id, values: {status: open}, on_conflict: ignore}
              cancelled: {update: bookings, key: input.order_id, where: row.status == open, set: {status: cancelled}}
runtime:
  topics:
    order_events: {ordering: none}
  operations:
    dispatch.on_event: {delivery: at_least_once, early_inputs: possible}
