# Reserves a slot and books a carrier for each paid order.
services:
  dispatch:
    tables:
      bookings:
        key: order_id
        columns: {status: [requested, booked, no_capacity]}
        initial: absent
        transitions: {status: {requested: [booked, no_capacity]}}
        final_state: row.status != requested
    operations:
      # The consumer only records the request. Its proofs cover the worker, which does the rest.
      request_booking:
        subscribe: orders_paid
        steps:
          - insert: bookings
            key: input.order_id
            values: {status: requested}
            on_conflict: ignore

      # After a crash the row still matches, so some worker starts again.
      book:
        poll: {table: bookings, where: row.status == requested}
        steps:
          # A second worker repeats both calls, so this proof depends on capacity.reserve as well.
          - call: capacity.reserve
            values: {order_id: input.order_id, depot_id: central}
            as: slot
          - if: slot.outcome == full
            then:
              - update: bookings
                key: input.order_id
                set: {status: no_capacity}
                counts: {fulfilment.turned_down: input.order_id}
              - return: ok
          - call: carrier
            key: input.order_id
            as: tender
            counts: {fulfilment.tendered: input.order_id}
          - if: tender.outcome == unavailable
            then:
              - fail: try_again
          - update: bookings
            key: input.order_id
            set: {status: booked}
            counts: {fulfilment.booked: input.order_id}

runtime:
  operations:
    dispatch.request_booking:
      preset: {broker: sqs_standard, acknowledge: after_handler, on_failure: redrive}
    dispatch.book: {routing: round_robin}
