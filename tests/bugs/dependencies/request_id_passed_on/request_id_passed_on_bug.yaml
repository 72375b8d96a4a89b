# Both postings have the identity of the order event, so the fee is never posted.
# expect ledger.post/recoverability: not_proven
# expected failure: A request identifier that is passed on through a callee collides with itself, and the second posting is dropped
topics:
  orders: {fields: {event_id: string, price: int, fee: int}, identity: event_id}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: ledger.post, values: {request_id: input.event_id, amount: input.price}, required: true}
          - {call: customs.clear, values: {request_id: input.event_id, fee: input.fee}, required: true}
  customs:
    operations:
      clear:
        request: {fields: {request_id: string, fee: int}, identity: request_id}
        steps: {call: ledger.post, values: {request_id: input.request_id, amount: input.fee}, required: true}
  ledger:
    tables:
      entries: {key: request_id, columns: {amount: int}, initial: absent}
    operations:
      post:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        steps: {insert: entries, key: input.request_id, values: {amount: input.amount}, on_conflict: ignore, required: true}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
