# An outbox. A retry after a lost reply still creates a second entity, with its event.
# expect entities.create/recoverability: proven
# expect entities.create/idempotency: disproven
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
          - transaction:
              - {insert: entities, key: entity_id, values: {name: input.name}}
              - {publish: created, outbox: events, values: {entity_id: entity_id}}
