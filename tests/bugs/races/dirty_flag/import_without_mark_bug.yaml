# The import leaves the mark as it is, and then clears it. An edit between the two is never sent.
# expect calendar.take_server_copy/race_freedom: disproven
services:
  calendar:
    tables:
      items: {key: item_id, columns: {body: string, revision: int, is_dirty: bool}, initial: present}
    operations:
      edit:
        request: {fields: {edit_id: string, item_id: string, body: string}, identity: edit_id}
        steps:
          - {update: items, key: input.item_id, set: {body: input.body, revision: row.revision + 1, is_dirty: true}}
        requires: {idempotency: false}
      take_server_copy:
        request: {fields: {conflict_id: string, item_id: string, body: string}, identity: conflict_id}
        steps:
          - {update: items, key: input.item_id, set: {body: input.body}}
          - {update: items, key: input.item_id, set: {is_dirty: false}}
        requires: {idempotency: false}
runtime:
  operations:
    calendar.edit: {routing: round_robin}
    calendar.take_server_copy: {routing: round_robin}
