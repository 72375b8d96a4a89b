# Two subscribers take one lease for the message, and acknowledge it if that is held.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      charge:
        subscribe: orders
        steps: {lock: event, key: input.event_id, lifetime: session, on_busy: {return: ok}, steps: {call: psp, key: input.event_id}}
      ship:
        subscribe: orders
        steps: {lock: event, key: input.event_id, lifetime: session, on_busy: {return: ok}, steps: {call: carrier, key: input.event_id}}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
