# The declared delivery ends a possible finding, and the check then needs a dependency that fails.
# The label is model-labelled.
# expect exit: 3
topics:
  orders:
    fields: {event_id: string}
    identity: event_id
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  dedupe:
    tables:
      inbox: {key: event_id, initial: absent}
    operations:
      test:
        request:
          fields: {event_id: string}
          identity: event_id
        steps:
        - {read: inbox, key: input.event_id, as: seen}
        - if: exists(seen)
          then: {return: seen}
      mark:
        request:
          fields: {event_id: string}
          identity: event_id
        steps: {insert: inbox, key: input.event_id, on_conflict: ignore}
  shop:
    operations:
      charge:
        subscribe: orders
        steps:
        - call: dedupe.test
          values: {event_id: input.event_id}
          as: answer
          bookkeeping: true
        - if: answer.outcome == seen
          then: {return: ok}
        - {call: psp, key: input.event_id}
        - call: dedupe.mark
          values: {event_id: input.event_id}
          bookkeeping: true
      ship:
        subscribe: orders
        steps:
        - call: dedupe.test
          values: {event_id: input.event_id}
          as: answer
          bookkeeping: true
        - if: answer.outcome == seen
          then: {return: ok}
        - {call: carrier, key: input.event_id}
        - call: dedupe.mark
          values: {event_id: input.event_id}
          bookkeeping: true
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
