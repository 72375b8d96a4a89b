# Each branch stores a literal, after the delete has committed.
# expect mover.move/recoverability: unknown
externals:
  archive: {idempotency: by_key, once_per: step}
services:
  store:
    tables:
      files: {key: file_id}
      results: {key: file_id, columns: {is_taken: bool}, initial: absent, bookkeeping: true}
    operations:
      take:
        request: {fields: {file_id: string}, identity: file_id}
        steps:
          - {delete: files, key: input.file_id, as: is_deleted}
          - if: is_deleted
            then: {insert: results, key: input.file_id, values: {is_taken: true}, on_conflict: ignore}
            else: {insert: results, key: input.file_id, values: {is_taken: false}, on_conflict: ignore}
          - {read: results, key: input.file_id, as: result}
          - {if: not result.is_taken, then: {return: not_found}}
  mover:
    operations:
      move:
        request: {fields: {file_id: string}, identity: file_id}
        steps:
          - {call: store.take, values: {file_id: input.file_id}, as: file}
          - {if: file.outcome == ok, then: {call: archive, key: input.file_id}}
