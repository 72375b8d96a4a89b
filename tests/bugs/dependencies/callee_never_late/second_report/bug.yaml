# The call for the first price times out, the second price is set, and the callee then applies the
# first.
# expect catalog.forward/ordering: not_proven
# expected failure: A called operation is never applied after its call timed out, so `serialization` and `ordering` are proven
topics:
  prices: {fields: {event_id: string, sku: string, price: int}, identity: event_id}
services:
  search:
    tables:
      offers: {key: sku, columns: {price: int}}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      set_price:
        request: {fields: {event_id: string, sku: string, price: int}, identity: event_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {insert: offers, key: input.sku, values: {price: input.price}, on_conflict: update}
  catalog:
    operations:
      forward:
        subscribe: prices
        requires: {ordering: {key: sku}, recoverability: false}
        steps:
          - call: search.set_price
            values: {event_id: input.event_id, sku: input.sku, price: input.price}
runtime:
  topics:
    prices: {ordering: {key: sku}, publish_order: preserved}
  operations:
    catalog.forward: {delivery: at_most_once, pool: workers, routing: {key: sku}, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
