# A row is deleted and created again with version 1, so the stale compare-and-set succeeds.
# expect b.edit/race_freedom: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
  t3: *o
services:
  b:
    tables:
      carts: {key: order_id, columns: {version: int, total: int}}
    operations:
      edit:
        subscribe: t1
        steps:
          - {read: carts, key: input.order_id, as: o}
          - {if: exists(o), then: {update: carts, key: input.order_id, where: row.version == o.version, set: {total: o.total + 1, version: o.version + 1}}}
      drop:
        subscribe: t2
        steps: {delete: carts, key: input.order_id}
      create:
        subscribe: t3
        steps: {insert: carts, key: input.order_id, values: {version: 1, total: 0}, on_conflict: ignore}
runtime:
  operations:
    b.edit: {delivery: at_least_once, routing: round_robin}
