# expect exit: 1
# without rollout: 3
# The table is no weakening, but the deleted update is.
services:
  s:
    tables:
      orders: {key: id, columns: {done: bool}}
      audit: {key: [order_id, event]}
    operations:
      go:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: orders, key: input.id, values: {done: true}, on_conflict: ignore}
          - {insert: audit, key: [input.id, created], on_conflict: ignore}
