# A redelivery of an old message repeats a toggle on an ordered topic.
# expect seats/invariants: proven
topics:
  changes: {fields: {user_id: string, event_id: string, version: sequence, active: bool}, identity: event_id}
flows:
  seats: {key: event_id, counters: [applied], invariant: row.applied <= 1}
services:
  licences:
    tables: {users: {key: user_id, columns: {active: bool, version: int}, initial: present}}
    operations:
      apply: {subscribe: changes, steps: [{update: users, key: input.user_id, where: row.version < input.version, set: {active: input.active, version: input.version}, counts: {seats.applied: input.event_id}}]}
runtime:
  topics: {changes: {preset: {broker: kafka, key: user_id, idempotent_producer: true}, publish_order: preserved}}
  pools: {w: {preset: kafka, concurrency: 1}}
  operations:
    licences.apply: {preset: {broker: kafka, key: user_id, acknowledge: after_handler, on_failure: retry}, pool: w}
