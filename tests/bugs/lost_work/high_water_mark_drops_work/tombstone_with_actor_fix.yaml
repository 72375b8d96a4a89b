# The tombstone stores who deleted the row.
# expect app.h/recoverability: proven
topics:
  t:
    fields:
      event_id: string
      kind: [created, removed]
      version: sequence
      email: string
      user_id: string
      actor: string
    identity: [event_id]
services:
  app:
    tables:
      docs:
        key: [user_id]
        columns: {email: string, deleted_by: {optional: string}, version: int, is_deleted: bool}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - if: input.kind == created
          then:
          - update: docs
            where: row.version < input.version
            set: {version: input.version, email: input.email, is_deleted: false, deleted_by: null}
            key: [input.user_id]
          else:
          - update: docs
            where: row.version < input.version
            set: {version: input.version, is_deleted: true, deleted_by: input.actor}
            key: [input.user_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
