# The retry of a move finds the source gone. The callee's result is its only copy.
# expect mover.move/recoverability: not_proven
externals:
  archive: {idempotency: by_key}
services:
  store:
    tables:
      files: {key: file_id}
    operations:
      take:
        request: {fields: {file_id: string}, identity: file_id}
        steps:
          - {delete: files, key: input.file_id, as: is_deleted}
          - {if: not is_deleted, then: {return: not_found}}
  mover:
    operations:
      move:
        request: {fields: {file_id: string}, identity: file_id}
        steps:
          - {call: store.take, values: {file_id: input.file_id}, as: file}
          - {if: file.outcome == ok, then: {call: archive, key: input.file_id}}
