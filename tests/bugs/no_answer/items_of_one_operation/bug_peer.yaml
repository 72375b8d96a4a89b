# Two subscribers of one topic are peers, and differ in `bounds.items`.
# expect labels.b/idempotency: not_proven
# expected failure: `bounds: {items: 3}` on a subscriber crashes the run, and blocks a whole project
topics:
  packed: {fields: {order_id: string, parcels: {list_of: string}}, identity: order_id}
externals:
  carrier: {idempotency: none}
services:
  labels:
    tables:
      t: {key: p, columns: {n: int}}
    operations:
      a:
        subscribe: packed
        steps:
          - for_each: input.parcels
            as: p
            steps:
              - {insert: t, key: p, values: {n: 1}, on_conflict: update}
      b:
        subscribe: packed
        bounds: {items: 3}
        steps:
          - for_each: input.parcels
            as: p
            steps:
              - {update: t, key: p, where: row.n == 1, set: {n: 2}}
