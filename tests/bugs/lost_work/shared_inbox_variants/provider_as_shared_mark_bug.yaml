# Two subscribers look up one key of a cache, and store it after their work.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
  cache: {idempotency: overwrite}
services:
  shop:
    operations:
      charge:
        subscribe: orders
        steps:
          - {lookup: cache, key: input.event_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - {call: psp, key: input.event_id}
          - {call: cache, key: input.event_id, bookkeeping: true}
      ship:
        subscribe: orders
        steps:
          - {lookup: cache, key: input.event_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - {call: carrier, key: input.event_id}
          - {call: cache, key: input.event_id, bookkeeping: true}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
