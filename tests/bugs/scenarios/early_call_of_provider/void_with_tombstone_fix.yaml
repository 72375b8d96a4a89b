# The booking tests a tombstone.
# expect dispatch.void/recoverability: proven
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
    outcomes: [ok, not_found]
    failed_outcomes: [not_found]
services:
  dispatch:
    operations:
      book:
        subscribe: tendered
        steps:
        - lock: load
          key: input.load_id
          lifetime: session
          steps:
          - {read: withdrawals, key: input.load_id, as: mark}
          - if: exists(mark)
            then: {return: ok}
          - call: carrier
            key: [book, input.load_id]
            values: {action: book}
      void:
        subscribe: withdrawn
        steps:
        - lock: load
          key: input.load_id
          lifetime: session
          steps:
          - {insert: withdrawals, key: input.load_id, on_conflict: ignore}
          - call: carrier
            key: [void, input.load_id]
            values: {action: void}
    tables:
      withdrawals: {key: load_id, initial: absent}
runtime:
  operations:
    dispatch.book: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    dispatch.void: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
