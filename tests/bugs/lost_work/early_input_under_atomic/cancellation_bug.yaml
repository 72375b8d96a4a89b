# An early cancellation voids the payment, and misses the row that is inserted later.
# expect app.h/recoverability: disproven
topics:
  t:
    fields: {order_id: string}
    identity: [order_id]
  u:
    fields: {order_id: string}
    identity: [order_id]
externals:
  voids: {idempotency: by_key}
services:
  app:
    tables:
      picks:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: absent
    operations:
      h:
        subscribe: t
        steps:
        - call: voids
          key: [input.order_id]
        - update: picks
          set: {status: cancelled}
          key: [input.order_id]
        requires: {recoverability: atomic}
      g:
        subscribe: u
        steps:
        - insert: picks
          values: {status: new}
          on_conflict: ignore
          key: [input.order_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.g: {routing: round_robin, delivery: at_least_once}
