# The correct twin of price_copy_by_poller_bug.yaml.
# expect shop.on_price/race_freedom: proven
topics:
  prices: {fields: {event_id: string, sku: string, price: int, version: int}, identity: [event_id]}
services:
  catalog:
    tables:
      products: {key: [sku], columns: {price: int, version: int}, initial: present}
      inbox: {key: [event_id], bookkeeping: true, initial: absent}
    operations:
      set_price:
        request: {fields: {event_id: string, sku: string, price: int}, identity: [event_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: products, key: input.sku, set: {price: input.price, version: row.version + 1}}
          - {read: products, key: input.sku, as: product}
          - {publish: prices, outbox: events, values: {event_id: input.event_id, sku: input.sku, price: input.price, version: product.version}}
  shop:
    tables:
      jobs: {key: [event_id], columns: {sku: string, price: int, version: int, status: [new, done]}, initial: absent}
      offers: {key: [sku], columns: {price: int, version: int}, initial: present}
    operations:
      on_price:
        subscribe: prices
        steps:
        - {insert: jobs, key: input.event_id, values: {sku: input.sku, price: input.price, version: input.version, status: new}, on_conflict: ignore}
      work:
        poll: {table: jobs, where: row.status == new}
        steps:
        - transaction:
          - {update: jobs, key: input.event_id, where: row.status == new, set: {status: done}, as: claimed}
          - if: claimed
            then:
            - {update: offers, key: input.sku, set: {price: input.price, version: input.version}, where: row.version < input.version}
runtime:
  operations:
    catalog.set_price: {routing: round_robin}
    shop.on_price: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.work: {routing: round_robin}
