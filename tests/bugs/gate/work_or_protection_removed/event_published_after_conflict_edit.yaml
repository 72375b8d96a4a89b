# The publish precedes the test of the insert, and the `return` commits it. The loser of a version
# conflict thus announces an event that was never stored.
# expect exit: 3
topics:
  events:
    fields: {aggregate_id: string, version: int, command_id: string}
    identity: command_id
services:
  store:
    tables:
      events:
        key: [aggregate_id, version]
    operations:
      save:
        request:
          fields:
            command_id: {namespace: messages}
            aggregate_id: string
            version: int
          identity: command_id
        steps:
        - transaction:
          - insert: events
            key: [input.aggregate_id, input.version]
            on_conflict: ignore
            as: is_saved
          - publish: events
            outbox: pending_events
            values: {aggregate_id: input.aggregate_id, version: input.version, command_id: input.command_id}
          - if: not is_saved
            then:
            - {return: version_conflict}
