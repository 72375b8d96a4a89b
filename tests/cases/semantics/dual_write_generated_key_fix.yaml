# The row and its event are committed together.
# expect entities.create/recoverability: proven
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
          - transaction:
              - {insert: entities, key: entity_id}
              - {publish: created, outbox: events, values: {entity_id: entity_id}}
        requires: {idempotency: false}
