# An event removes a line of a cart, and does not mean that its price has changed.
# expect app.add/race_freedom: proven
# expected failure: a removal has the steps of the invalidation of a cache
topics:
  removed:
    fields: {id: string, cid: string, sku: string}
    identity: id
externals:
  pricing: {idempotency: read_only}
services:
  app:
    tables:
      lines:
        key: [cid, sku]
        columns: {quote: string}
        initial: absent
      add_inbox: {key: id, initial: absent, bookkeeping: true}
      remove_inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      add:
        request:
          fields: {id: string, cid: string, sku: string}
          identity: id
        steps:
        - call: pricing
          values: {cid: input.cid, sku: input.sku}
          as: g
        - isolation: read_committed
          transaction:
          - {insert: add_inbox, key: input.id, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - insert: lines
              key: [input.cid, input.sku]
              values: {quote: g.quote}
              on_conflict: ignore
      remove:
        subscribe: removed
        steps:
        - isolation: read_committed
          transaction:
          - {insert: remove_inbox, key: input.id, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - delete: lines
              key: [input.cid, input.sku]
runtime:
  operations:
    app.add: {routing: round_robin, delivery: at_least_once}
    app.remove: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    app: {lock_wait: bounded, connection_loss: excluded}
