# A booking without space is cancelled, and no longer refunded.
# expect exit: 3
topics:
  charge_results: {fields: {booking_id: string, result: [paid, declined]}, identity: booking_id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  psp_refunds: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: charge_requests
        steps:
          - {call: psp, key: input.booking_id, as: charge}
          - if: charge.outcome == ok
            then: {publish: charge_results, values: {booking_id: input.booking_id, result: paid}}
            else: {publish: charge_results, values: {booking_id: input.booking_id, result: declined}}
      refund:
        subscribe: refund_requests
        steps:
          - {call: psp_refunds, key: input.booking_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
    billing.refund: {delivery: at_least_once, routing: round_robin}
---
topics:
  charge_requests: {fields: {booking_id: string}, identity: booking_id}
  space_requests: {fields: {booking_id: string}, identity: booking_id}
  refund_requests: {fields: {booking_id: string}, identity: booking_id}
services:
  booking:
    tables:
      bookings:
        key: booking_id
        columns: {status: [new, paid, confirmed, cancelled]}
        initial: absent
        transitions: {status: {new: [paid, cancelled], paid: [confirmed, cancelled]}}
    operations:
      create:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {insert: bookings, key: input.booking_id, values: {status: new}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: charge_requests, outbox: events, values: {booking_id: input.booking_id}}}
      on_charge:
        subscribe: charge_results
        steps:
          - transaction:
              - if: input.result == paid
                then:
                  - {update: bookings, key: input.booking_id, where: row.status == new, set: {status: paid}, as: is_paid}
                  - {if: is_paid, then: {publish: space_requests, outbox: events, values: {booking_id: input.booking_id}}}
                else:
                  - {update: bookings, key: input.booking_id, where: row.status == new, set: {status: cancelled}}
      on_space:
        subscribe: space_results
        steps:
          - transaction:
              - if: input.result == reserved
                then:
                  - {update: bookings, key: input.booking_id, where: row.status == paid, set: {status: confirmed}}
                else:
                  - {update: bookings, key: input.booking_id, where: row.status == paid, set: {status: cancelled}, as: is_cancelled}
runtime:
  operations:
    booking.create: {routing: round_robin}
    booking.on_charge: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    booking.on_space: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
---
topics:
  space_results: {fields: {booking_id: string, result: [reserved, full]}, identity: booking_id}
externals:
  shipping_line: {idempotency: by_key, outcomes: [ok, full], failed_outcomes: full}
services:
  carrier:
    operations:
      reserve:
        subscribe: space_requests
        steps:
          - {call: shipping_line, key: input.booking_id, as: space}
          - if: space.outcome == ok
            then: {publish: space_results, values: {booking_id: input.booking_id, result: reserved}}
            else: {publish: space_results, values: {booking_id: input.booking_id, result: full}}
runtime:
  operations:
    carrier.reserve: {delivery: at_least_once, routing: round_robin}
