# The repair of: a message of the same topic changes the stored route between two charges.
# expect psp/once_per: proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [due, moved]}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {route: [main, backup]}, initial: {route: main}}
      done: {key: order_id, columns: {route: [main, backup]}, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - {if: input.kind == moved, then: [{update: orders, key: input.order_id, set: {route: backup}}, {return: ok}]}
          - {read: orders, key: input.order_id, as: order}
          - {insert: done, key: input.order_id, values: {route: order.route}, on_conflict: ignore}
          - {read: done, key: input.order_id, as: found}
          - {call: psp, key: [found.route, input.order_id]}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
