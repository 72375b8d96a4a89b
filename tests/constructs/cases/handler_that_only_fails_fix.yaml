# expect catalog.edit/recoverability: proven
# The handler spells out what an error does anyway.
services:
  catalog:
    tables:
      items: {key: item_id, columns: {body: string, is_dirty: bool}, initial: present}
    operations:
      edit:
        request: {fields: {request_id: string, item_id: string, body: string}, identity: request_id}
        requires: {idempotency: false}
        steps:
          - {update: items, key: input.item_id, set: {body: input.body, is_dirty: true}}
          - {update: items, key: input.item_id, set: {is_dirty: false}, on_error: {fail: unavailable}}
runtime:
  operations:
    catalog.edit: {routing: round_robin}
