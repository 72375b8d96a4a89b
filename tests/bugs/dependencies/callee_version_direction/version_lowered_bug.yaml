# Another operation lowers the version, so a repeat of a skipped change is applied after a later one.
# expect sync.push/ordering: not_proven
topics:
  changes: {fields: {event_id: string, order_id: string, version: int}, identity: event_id}
services:
  sync:
    operations:
      push:
        subscribe: changes
        requires: {ordering: {key: order_id}}
        steps:
          - call: labels.set_version
            values: {event_id: input.event_id, order_id: input.order_id, version: input.version}
  labels:
    tables:
      labels: {key: order_id, columns: {version: int}, initial: present}
      late_changes: {key: event_id, initial: absent}
    operations:
      roll_back:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {update: labels, key: input.order_id, set: {version: 0}}
      set_version:
        request: {fields: {event_id: string, order_id: string, version: int}, identity: event_id}
        steps:
          - transaction:
              - {update: labels, key: input.order_id, where: row.version < input.version, set: {version: input.version}}
runtime:
  topics:
    changes: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    sync.push: {delivery: at_least_once, routing: {key: order_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
