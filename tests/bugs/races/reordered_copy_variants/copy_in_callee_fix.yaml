# Corrects this bug: A callee stores unordered prices.
# expect search.put/race_freedom: proven
# expect bridge.copy/race_freedom: proven
topics:
  edits:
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
  bridge:
    operations:
      copy:
        subscribe: edits
        steps:
        - call: search.put
          values: {event_id: input.event_id, sku: input.sku, price: input.price, revision: input.revision}
  search:
    tables:
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
      products:
        key: [sku]
        columns: {price: int, version: int}
        initial: {price: 0, version: 0}
    operations:
      put:
        request:
          fields: {event_id: string, sku: string, price: int, revision: int}
          identity: [event_id]
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - update: products
              where: row.version < input.revision
              set: {price: input.price, version: input.revision}
              key: [input.sku]
runtime:
  operations:
    shop.edit: {routing: round_robin}
    bridge.copy: {routing: round_robin, delivery: at_least_once}
    search.put: {routing: round_robin}
  topics:
    edits: {ordering: none}
