# The correct twin of reply_overwrites_newer_result_bug.yaml.
# expect media.upload/race_freedom: proven
topics:
  uploads: {fields: {upload_id: string, user_id: string, file: string}, identity: [upload_id]}
  rendered: {fields: {upload_id: string, user_id: string, thumbnail: string}, identity: [upload_id]}
services:
  media:
    tables:
      avatars: {key: [user_id], columns: {upload_id: string, thumbnail: {optional: string}}, initial: present}
      inbox: {key: [upload_id], bookkeeping: true, initial: absent}
      results: {key: [upload_id], bookkeeping: true, initial: absent}
    operations:
      upload:
        request: {fields: {upload_id: string, user_id: string, file: string}, identity: [upload_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.upload_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: avatars, key: input.user_id, set: {upload_id: input.upload_id, thumbnail: null}}
          - {publish: uploads, outbox: events, values: {upload_id: input.upload_id, user_id: input.user_id, file: input.file}}
      on_done:
        subscribe: rendered
        steps:
        - transaction:
          - {insert: results, key: input.upload_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: avatars, key: input.user_id, set: {thumbnail: input.thumbnail}, where: row.upload_id == input.upload_id}
  renderer:
    operations:
      render:
        subscribe: uploads
        steps:
        - {publish: rendered, values: {upload_id: input.upload_id, user_id: input.user_id, thumbnail: input.file}}
runtime:
  operations:
    media.upload: {routing: round_robin}
    media.on_done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    renderer.render: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
