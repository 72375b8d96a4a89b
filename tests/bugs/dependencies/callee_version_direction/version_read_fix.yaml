# The callee returns early unless the version is newer.
# expect sync.push/ordering: proven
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
      set_version:
        request: {fields: {event_id: string, order_id: string, version: int}, identity: event_id}
        steps:
          - transaction:
              - {read: labels, key: input.order_id, for_update: true, as: label}
              - {if: input.version <= label.version, then: {return: ok}}
              - {update: labels, key: input.order_id, set: {version: input.version}}
runtime:
  topics:
    changes: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    sync.push: {delivery: at_least_once, routing: {key: order_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
