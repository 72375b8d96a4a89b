# One writer publishes without raising the version, so the copy's guard takes it for a duplicate.
# expect catalog.set_price/race_freedom: not_proven
topics:
  changes:
    fields: {event_id: string, sku: string, price: int, version: int}
    identity: [event_id]
services:
  catalog:
    tables:
      prices:
        key: [sku]
        columns: {price: int, version: int}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_price:
        request:
          fields: {request_id: string, sku: string, price: int, is_discount: bool}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - if: input.is_discount
            then:
              update: prices
              key: input.sku
              set: {price: input.price}
            else:
              update: prices
              key: input.sku
              set: {price: input.price, version: row.version + 1}
          - {read: prices, key: input.sku, as: item}
          - publish: changes
            outbox: events
            values: {event_id: input.request_id, sku: input.sku, price: input.price, version: item.version}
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
