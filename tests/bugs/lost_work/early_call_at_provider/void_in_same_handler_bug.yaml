# One subscriber books and cancels, and gets the two messages in any order.
# expect dispatch.handle/recoverability: not_proven
topics:
  loads: {fields: {event_id: string, load_id: string, kind: [tendered, withdrawn]}, identity: event_id}
externals:
  carrier: {idempotency: by_key, outcomes: [ok, not_found], failed_outcomes: not_found}
services:
  dispatch:
    operations:
      handle:
        subscribe: loads
        steps:
          - if: input.kind == tendered
            then: {call: carrier, key: [book, input.load_id]}
            else: {call: carrier, key: [void, input.load_id]}
runtime:
  operations:
    dispatch.handle: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
