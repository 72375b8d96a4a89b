services:
  s:
    tables:
      orders: {key: id, columns: {done: bool}}
    operations:
      go:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: orders, key: input.id, values: {done: false}, on_conflict: ignore}
          - {update: orders, key: input.id, set: {done: true}}
