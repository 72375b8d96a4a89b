# The version is drawn before the write's transaction, so the copy keeps another value than the source.
# expect catalog.set_price/race_freedom: not_proven
topics:
  changes:
    fields: {event_id: string, sku: string, price: int, version: int}
    identity: [event_id]
services:
  catalog:
    tables:
      counters:
        key: [sku]
        columns: {last: int}
        initial: present
        bookkeeping: true
      prices:
        key: [sku]
        columns: {price: int}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_price:
        request:
          fields: {request_id: string, sku: string, price: int}
          identity: [request_id]
        steps:
        - transaction:
          - update: counters
            key: input.sku
            set: {last: row.last + 1}
          - {read: counters, key: input.sku, as: counter}
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: prices
            key: input.sku
            set: {price: input.price}
          - publish: changes
            outbox: events
            values: {event_id: input.request_id, sku: input.sku, price: input.price, version: counter.last}
  search:
    tables:
      prices:
        key: [sku]
        columns: {price: int, version: int}
        initial: present
    operations:
      copy:
        subscribe: changes
        steps:
        - update: prices
          key: input.sku
          where: row.version < input.version
          set: {price: input.price, version: input.version}
runtime:
  operations:
    catalog.set_price: {routing: round_robin}
    search.copy: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
