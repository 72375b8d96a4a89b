# One subscriber tests the inbox row of the other, and writes its own.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: [handler, event_id], initial: absent, bookkeeping: true}
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.event_id}
          - {insert: inbox, key: [charge, input.event_id], on_conflict: ignore}
      ship:
        subscribe: orders
        steps:
          - {read: inbox, key: [charge, input.event_id], as: seen}
          - {if: exists(seen), then: {return: ok}}
          - {call: carrier, key: input.event_id}
          - {insert: inbox, key: [ship, input.event_id], on_conflict: ignore}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
