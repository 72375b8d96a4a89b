# Each comment is stored, and a poller clears the dirty flag.
# expect shop.comment/race_freedom: proven
services:
  shop:
    tables:
      docs: {key: doc_id, columns: {is_dirty: bool}, initial: present}
      comments: {key: comment_id, columns: {doc_id: string}, initial: absent}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      comment:
        request: {fields: {request_id: string, doc_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [comment, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: docs, key: input.doc_id, where: not row.is_dirty, set: {is_dirty: true}}
            - {insert: comments, key: input.request_id, values: {doc_id: input.doc_id}}
      clear:
        poll: {table: docs, where: row.is_dirty}
        steps:
        - {update: docs, key: input.doc_id, set: {is_dirty: false}}
runtime:
  operations:
    shop.comment: {routing: round_robin}
    shop.clear: {routing: round_robin}
