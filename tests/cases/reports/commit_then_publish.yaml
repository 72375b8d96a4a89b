# The row is committed, and its event is lost if the publish fails. The caller's retry creates a
# second entity.
# expect entities.create/idempotency: disproven
# expect entities.create/recoverability: disproven
topics:
  created: {fields: {entity_id: string}, identity: entity_id}
services:
  entities:
    tables:
      entities: {key: entity_id, columns: {name: string}}
    operations:
      create:
        request: {fields: {request_id: string, name: string}, identity: request_id}
        steps:
          - let: {entity_id: fresh()}
          - {insert: entities, key: entity_id, values: {name: input.name}}
          - {publish: created, values: {entity_id: entity_id}}
