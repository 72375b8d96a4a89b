# A request stores a text and raises a flag, and then lowers the flag. Two requests overlap, without a fault. Every statement runs,
# and the row ends as after a serial run.
# expect s.go/recoverability: proven
services:
  s:
    tables:
      items: {key: item_id, columns: {body: string, is_dirty: bool}, initial: present}
    operations:
      go:
        request: {fields: {request_id: string, item_id: string, body: string}, identity: request_id}
        steps:
          - {update: items, key: input.item_id, set: {body: input.body, is_dirty: true}}
          - {update: items, key: input.item_id, set: {is_dirty: false}}
        requires: {idempotency: false}
runtime:
  operations:
    s.go: {routing: round_robin}
