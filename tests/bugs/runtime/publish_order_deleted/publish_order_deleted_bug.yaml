# The twin without its fact `publish_order: none`. Deleting a fact must not give proven.
# expect yard.forward/ordering: not_proven
# expected failure: Deleting `publish_order: none` turns disproven into proven
topics:
  gate_scans: {fields: {scan_id: string, trailer_id: string}, identity: scan_id}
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
    gate_scans: {ordering: {key: trailer_id}}
  operations:
    yard.forward: {delivery: at_least_once, routing: {key: trailer_id}, pool: workers, after_failure: block}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
