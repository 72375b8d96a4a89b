# A gateway ignores the refusal of a cancellation that has overtaken its booking.
# expect dispatch.void/recoverability: not_proven
topics:
  tendered: {fields: {load_id: string}, identity: load_id}
  withdrawn: {fields: {load_id: string}, identity: load_id}
externals:
  carrier: {idempotency: by_key, outcomes: [ok, refused], failed_outcomes: refused}
services:
  gateway:
    operations:
      book:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {call: carrier, key: [book, input.load_id]}
      void:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {call: carrier, key: [drop, input.load_id]}
  dispatch:
    operations:
      book:
        subscribe: tendered
        steps: {call: gateway.book, values: {load_id: input.load_id}}
      void:
        subscribe: withdrawn
        steps: {call: gateway.void, values: {load_id: input.load_id}}
runtime:
  operations:
    gateway.book: {routing: round_robin}
    gateway.void: {routing: round_robin}
    dispatch.book: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    dispatch.void: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
