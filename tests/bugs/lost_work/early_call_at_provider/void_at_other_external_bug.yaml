# The booking and its cancellation are modelled as two externals.
# expect dispatch.void/recoverability: not_proven
topics:
  tendered: {fields: {load_id: string}, identity: load_id}
  withdrawn: {fields: {load_id: string}, identity: load_id}
externals:
  bookings: {idempotency: by_key}
  voids: {idempotency: by_key, outcomes: [ok, not_found], failed_outcomes: not_found}
services:
  dispatch:
    operations:
      book:
        subscribe: tendered
        steps: {call: bookings, key: input.load_id}
      void:
        subscribe: withdrawn
        steps: {call: voids, key: input.load_id}
runtime:
  operations:
    dispatch.book: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    dispatch.void: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
