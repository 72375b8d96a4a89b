# The relay forwards only a version that is newer than the last.
# expect catalog.apply/ordering: proven
topics:
  prices: &price {fields: {event_id: string, sku: string, price: int, version: sequence}, identity: event_id}
  listings: *price
services:
  relay:
    tables:
      versions: {key: sku, columns: {version: int}, initial: present}
    operations:
      forward:
        subscribe: prices
        steps:
          transaction:
            - {update: versions, key: input.sku, where: row.version < input.version, set: {version: input.version}, as: is_newer}
            - if: is_newer
              then:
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
