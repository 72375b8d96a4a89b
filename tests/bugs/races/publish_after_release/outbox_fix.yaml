# The publish commits with the write.
# expect stock.set_count/race_freedom: proven
topics:
  levels: {fields: {event_id: string, sku: string, count: int}, identity: event_id}
services:
  stock:
    tables:
      items: {key: sku, columns: {count: int}, initial: present}
      inbox: {key: request_id, columns: {count: int}, initial: absent, bookkeeping: true}
    operations:
      set_count:
        request: {fields: {request_id: string, sku: string, count: int}, identity: request_id}
        steps:
          - lock: item
            key: input.sku
            lifetime: session
            steps:
              - transaction:
                  - {insert: inbox, key: input.request_id, values: {count: input.count}, on_conflict: ignore, as: is_new}
                  - if: is_new
                    then:
                      - {update: items, key: input.sku, set: {count: input.count}}
                      - {publish: levels, outbox: events, values: {event_id: input.request_id, sku: input.sku, count: input.count}}
  search:
    tables:
      listings: {key: sku, columns: {count: int}, initial: present}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      apply:
        subscribe: levels
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: listings, key: input.sku, set: {count: input.count}}
runtime:
  topics: {levels: {ordering: {key: sku}}}
  operations: {search.apply: {delivery: at_least_once, routing: {key: sku}, pool: p, after_failure: block}}
  pools: {p: {concurrency: 1, handoff: exclusive}}
