# Two subscribers share a claim row that moves from `started` to `done`.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      claims: {key: event_id, columns: {state: [started, done], handler: [charge, ship]}, initial: absent, bookkeeping: true}
    operations:
      charge:
        subscribe: orders
        steps:
          - {insert: claims, key: input.event_id, values: {state: started, handler: charge}, on_conflict: ignore}
          - {read: claims, key: input.event_id, as: claim}
          - {if: claim.state == done, then: {return: ok}}
          - {call: psp, key: input.event_id}
          - {update: claims, key: input.event_id, set: {state: done}}
      ship:
        subscribe: orders
        steps:
          - {insert: claims, key: input.event_id, values: {state: started, handler: ship}, on_conflict: ignore}
          - {read: claims, key: input.event_id, as: claim}
          - {if: claim.state == done, then: {return: ok}}
          - {call: carrier, key: input.event_id}
          - {update: claims, key: input.event_id, set: {state: done}}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
