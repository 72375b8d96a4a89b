# The cancellation cannot overtake its booking.
# expect dispatch.void/recoverability: proven
# expect dispatch.book/recoverability: proven
topics:
  tendered:
    fields: {load_id: string}
    identity: [load_id]
  withdrawn:
    fields: {load_id: string}
    identity: [load_id]
externals:
  carrier:
    idempotency: by_key
    outcomes: [ok, refused]
    failed_outcomes: [refused]
services:
  dispatch:
    operations:
      book:
        subscribe: tendered
        steps:
        - call: carrier
          key: [book, input.load_id]
          values: {action: book}
      void:
        subscribe: withdrawn
        steps:
        - call: carrier
          key: [void, input.load_id]
          values: {action: void}
runtime:
  operations:
    dispatch.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    dispatch.void: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
