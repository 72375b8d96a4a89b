# expect exit: 1
# without rollout: 0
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
