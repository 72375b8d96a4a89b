# The relay can forward an older version last, and the catalog relies on the topic's order.
# expect catalog.apply/ordering: unknown
topics:
  prices: &price {fields: {event_id: string, sku: string, price: int, version: sequence}, identity: event_id}
  listings: *price
services:
  relay:
    operations:
      forward:
        subscribe: prices
        steps:
          publish: listings
          outbox: events
          values: {event_id: input.event_id, sku: input.sku, price: input.price, version: input.version}
  catalog:
    tables:
      listings: {key: sku, columns: {price: int}, initial: present}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      apply:
        subscribe: listings
        requires: {ordering: {key: sku}}
        steps:
          transaction:
            - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: listings, key: input.sku, set: {price: input.price}}}
runtime:
  topics:
    listings: {ordering: {key: sku}}
  outboxes:
    relay.events: {ordering: preserved}
  operations:
    catalog.apply: {delivery: at_least_once, pool: shards, routing: {key: sku}, after_failure: block}
  pools:
    shards: {concurrency: 1, handoff: exclusive}
