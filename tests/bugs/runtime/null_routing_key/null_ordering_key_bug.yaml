# Scans without a trailer reach different partitions, so one member gets them in any order.
# expect yard.forward/ordering: not_proven
topics:
  gate_scans: {fields: {scan_id: string, trailer_id: {optional: string}}, identity: scan_id}
externals:
  yard_system: {idempotency: by_key}
services:
  yard:
    operations:
      forward:
        subscribe: gate_scans
        requires: {ordering: {key: trailer_id}}
        steps: {call: yard_system, key: input.scan_id}
runtime:
  topics:
    gate_scans: {ordering: {key: trailer_id}, publish_order: preserved}
  operations:
    yard.forward: {delivery: at_least_once, routing: single_member, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
