# Each notice is meant to have the newest price.
# expect app.reprice/race_freedom: proven
# expected failure: a notice of the newest amount has the steps of a payment of it
topics:
  repriced:
    fields: {id: string, sku: string}
    identity: id
externals:
  mail: {idempotency: by_key, on_mismatch: replay}
services:
  app:
    tables:
      prices:
        key: [sku]
        columns: {price: int}
        initial: present
      reprice_inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      reprice:
        request:
          fields:
            id: string
            sku: string
            price:
              int: {min: 1}
          identity: id
        steps:
        - isolation: read_committed
          transaction:
          - {insert: reprice_inbox, key: input.id, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - update: prices
              key: input.sku
              set: {price: input.price}
            - publish: repriced
              outbox: events
              values: {id: input.id, sku: input.sku}
      notify:
        subscribe: repriced
        steps:
        - {read: prices, key: input.sku, as: p}
        - call: mail
          key: input.id
          values: {price: p.price}
runtime:
  operations:
    app.reprice: {routing: round_robin, delivery: at_least_once}
    app.notify: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
