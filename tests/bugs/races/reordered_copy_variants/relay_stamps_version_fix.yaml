# The relay forwards the version of the source.
# expect search.copy/race_freedom: proven
# expect relay.stamp/race_freedom: proven
topics:
  edits:
    fields: {event_id: string, sku: string, price: int, revision: int}
    identity: [event_id]
  stamped:
    fields: {event_id: string, sku: string, price: int, revision: int}
    identity: [event_id]
services:
  shop:
    tables:
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      products:
        key: [sku]
        columns: {price: int, version: int}
        initial: {price: 0, version: 0}
    operations:
      edit:
        request:
          fields: {request_id: string, sku: string, price: int}
          identity: [request_id]
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            as: is_first
            key: [input.request_id]
          - if: is_first
            then:
            - update: products
              set: {price: input.price, version: row.version + 1}
              key: [input.sku]
            - read: products
              as: found
              key: [input.sku]
            - publish: edits
              values: {event_id: input.request_id, sku: input.sku, price: input.price, revision: found.version}
              outbox: events
  relay:
    tables:
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
    operations:
      stamp:
        subscribe: edits
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - publish: stamped
              outbox: events
              values: {event_id: input.event_id, sku: input.sku, price: input.price, revision: input.revision}
  search:
    tables:
      products:
        key: [sku]
        columns: {price: int, version: int}
        initial: {price: 0, version: 0}
    operations:
      copy:
        subscribe: stamped
        steps:
        - update: products
          where: row.version < input.revision
          set: {price: input.price, version: input.revision}
          key: [input.sku]
runtime:
  operations:
    shop.edit: {routing: round_robin}
    relay.stamp: {routing: round_robin, delivery: at_least_once}
    search.copy: {routing: round_robin, delivery: at_least_once}
  topics:
    edits: {ordering: none}
