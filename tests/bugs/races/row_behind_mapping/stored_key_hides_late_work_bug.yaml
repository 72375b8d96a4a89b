# A column stores the key that the mapping gives. The mapping is still no inbox.
# expect sync.push/ordering: not_proven
topics:
  changes:
    fields: {event_id: string, order_id: string, version: int}
    identity: event_id
services:
  sync:
    operations:
      push:
        subscribe: changes
        requires:
          ordering: {key: order_id}
        steps:
        - call: labels.set_version
          values: {event_id: input.event_id, order_id: input.order_id, version: input.version}
  labels:
    tables:
      labels:
        key: order_id
        columns: {version: int}
        initial: present
      late_changes: {key: id, columns: {source_id: string}, initial: absent}
      ids_00:
        key: [event_id]
        columns: {row_id: string}
        initial: absent
        bookkeeping: true
    operations:
      set_version:
        request:
          fields: {event_id: string, order_id: string, version: int}
          identity: event_id
        steps:
        - transaction:
          - {read: labels, key: input.order_id, for_update: true, as: label}
          - if: label.version > input.version
            then:
            - insert: ids_00
              key: input.event_id
              values: {row_id: fresh()}
              on_conflict: ignore
            - {read: ids_00, key: input.event_id, as: entry_01}
            - {insert: late_changes, key: entry_01.row_id, values: {source_id: entry_01.row_id}, on_conflict: ignore}
          - update: labels
            key: input.order_id
            where: row.version < input.version
            set: {version: input.version}
            bookkeeping: true
runtime:
  topics:
    changes:
      ordering: {key: order_id}
      publish_order: preserved
  operations:
    sync.push:
      delivery: at_least_once
      routing: {key: order_id}
      pool: workers
      after_failure: block
  pools:
    workers: {concurrency: 1, handoff: exclusive}
