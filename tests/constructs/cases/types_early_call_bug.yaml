# expect dispatch.void/recoverability: not_proven
# The withdrawal of a load overtakes its booking.
topics:
  loads:
    fields: {event_id: string, load_id: string}
    identity: event_id
    messages: {tendered: {}, withdrawn: {}}
externals:
  carrier: {idempotency: by_key, once_per: step, outcomes: [ok, not_found], failed_outcomes: not_found}
services:
  dispatch:
    operations:
      book:
        subscribe: {topic: loads, messages: tendered}
        steps: {call: carrier, key: [book, input.load_id], values: {action: book}}
      void:
        subscribe: {topic: loads, messages: withdrawn}
        steps: {call: carrier, key: [void, input.load_id], values: {action: void}}
runtime:
  operations:
    dispatch.book: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    dispatch.void: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
