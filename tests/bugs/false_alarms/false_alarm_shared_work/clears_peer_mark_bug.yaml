# A handler raises a dirty mark, and later clears it over the mark that an edit has raised in between.
# expect s.export/recoverability: not_proven
externals:
  index: {idempotency: by_key}
services:
  s:
    tables:
      items: {key: item_id, columns: {body: string, is_dirty: bool}, initial: present}
    operations:
      export:
        request: {fields: {request_id: string, item_id: string}, identity: request_id}
        steps:
          - {update: items, key: input.item_id, set: {is_dirty: true}}
          - {call: index, key: input.request_id}
          - {update: items, key: input.item_id, set: {is_dirty: false}}
        requires: {idempotency: false}
      edit:
        request: {fields: {request_id: string, item_id: string, body: string}, identity: request_id}
        steps: {update: items, key: input.item_id, set: {body: input.body, is_dirty: true}}
        requires: {idempotency: false}
