# The cancellation abandons on any failure, so if it overtakes the booking, the parcel ships.
# expect app.cancel/recoverability: not_proven
topics:
  booked: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, outcomes: [ok, rejected, not_found], failed_outcomes: [rejected, not_found]}
services:
  app:
    operations:
      book: {subscribe: booked, steps: [{call: carrier, key: [input.order_id, book], as: r}, {if: r.outcome != ok, then: {return: failed, abandoned: true}}]}
      cancel: {subscribe: cancelled, steps: [{call: carrier, key: [input.order_id, cancel], as: r}, {if: r.outcome != ok, then: {return: failed, abandoned: true}}]}
runtime: {operations: {app.book: {delivery: at_least_once, early_inputs: excluded}, app.cancel: {delivery: at_least_once}}}
