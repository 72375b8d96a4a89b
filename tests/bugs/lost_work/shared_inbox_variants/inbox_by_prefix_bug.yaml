# The test for a duplicate counts the inbox rows of all handlers.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: [event_id, handler], initial: absent, bookkeeping: true}
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.event_id}
          - {insert: inbox, key: [input.event_id, charge], on_conflict: ignore}
      ship:
        subscribe: orders
        steps:
          - {read: inbox, prefix: input.event_id, as: seen}
          - {if: seen.count > 0, then: {return: ok}}
          - {call: carrier, key: input.event_id}
          - {insert: inbox, key: [input.event_id, ship], on_conflict: ignore}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
