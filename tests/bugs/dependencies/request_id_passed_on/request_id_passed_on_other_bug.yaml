# The price and the fee reach `postings` under one event_id, the fee over the topic `duties`.
# expect ledger.post/recoverability: not_proven
# expected failure: A request identifier that is passed on through a callee collides with itself, and the second posting is dropped
topics:
  orders: {fields: {event_id: string, price: int, fee: int}, identity: event_id}
  duties: {fields: {event_id: string, fee: int}, identity: event_id}
  postings: {fields: {event_id: string, amount: int}, identity: event_id}
services:
  shop:
    operations:
      sell:
        subscribe: orders
        steps: {publish: postings, values: {event_id: input.event_id, amount: input.price}}
  customs:
    operations:
      assess:
        subscribe: orders
        steps: {publish: duties, values: {event_id: input.event_id, fee: input.fee}}
      collect:
        subscribe: duties
        steps: {publish: postings, values: {event_id: input.event_id, amount: input.fee}}
  ledger:
    tables:
      entries: {key: event_id, columns: {amount: int}, initial: absent}
    operations:
      post:
        subscribe: postings
        steps: {insert: entries, key: input.event_id, values: {amount: input.amount}, on_conflict: ignore, required: true}
runtime:
  operations:
    shop.sell: {delivery: at_least_once}
    customs.assess: {delivery: at_least_once}
    customs.collect: {delivery: at_least_once}
    ledger.post: {delivery: at_least_once}
