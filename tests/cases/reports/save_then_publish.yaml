# A command's event is saved, and the retry after a failed publish finds it saved.
# expect store.save/recoverability: disproven
topics:
  events: {fields: {aggregate_id: string, version: int}, identity: [aggregate_id, version]}
services:
  store:
    tables:
      events: {key: [aggregate_id, version]}
    operations:
      save:
        request: {fields: {aggregate_id: string, version: int}, identity: [aggregate_id, version]}
        steps:
          - {insert: events, key: [input.aggregate_id, input.version], on_conflict: ignore, as: is_saved}
          - {if: not is_saved, then: {return: version_conflict}}
          - {publish: events, values: {aggregate_id: input.aggregate_id, version: input.version}}
