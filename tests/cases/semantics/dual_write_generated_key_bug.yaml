# The first row never gets its event.
# expect entities.create/recoverability: disproven
topics:
  created: {fields: {entity_id: string}, identity: entity_id}
services:
  entities:
    tables:
      entities: {key: entity_id}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - let: {entity_id: fresh()}
          - {insert: entities, key: entity_id}
          - {publish: created, values: {entity_id: entity_id}}
        requires: {idempotency: false}
