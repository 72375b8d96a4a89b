# A shopping system in Go, on NATS JetStream and PostgreSQL, with its faults corrected.
procedures:
  run_once:
    parameters: {inbox: table, message_id: value, body: steps}
    steps:
      - transaction:
          - {insert: inbox, key: message_id, on_conflict: ignore, as: is_first}
          - {if: is_first, then: {use: body}}
  reply:
    parameters: {result: value}
    steps:
      - publish: saga_replies
        message: done
        outbox: outbox
        values: {reply_id: fresh(), saga_id: input.saga_id, step: input.step, outcome: result}
  save_version:
    description: An aggregate is one row with a version, in place of its stream of events.
    parameters: {aggregates: table, aggregate_id: value, read_version: value, new_status: value}
    steps:
      - update: aggregates
        key: aggregate_id
        where: row.version == read_version
        set: {status: new_status, version: read_version + 1}
        as: is_saved
      - {if: not is_saved, then: {fail: version_conflict}}
