# Trucks alternate between two docks under snapshot isolation, and a sign shows the stored dock.
# expect gate.assign/idempotency: proven
# expect gate.assign/recoverability: proven
# expect gate.assign/race_freedom: proven
topics:
  arrivals: {fields: {visit_id: string, yard_id: string}, identity: visit_id}
externals:
  signs: {idempotency: by_key, once_per: step}
services:
  gate:
    tables:
      yards: {key: yard_id, columns: {next_dock: [north, south], visit_count: int}, initial: present}
      visits: {key: visit_id, columns: {dock: [north, south], is_shown: bool}, initial: absent}
    operations:
      assign:
        subscribe: arrivals
        steps:
          - isolation: snapshot
            transaction:
              - {read: yards, key: input.yard_id, as: yard}
              - {insert: visits, key: input.visit_id, values: {dock: yard.next_dock, is_shown: false}, on_conflict: ignore, as: is_new}
              - if: is_new and yard.next_dock == north
                then: {update: yards, key: input.yard_id, set: {next_dock: south, visit_count: yard.visit_count + 1}}
              - if: is_new and yard.next_dock == south
                then: {update: yards, key: input.yard_id, set: {next_dock: north, visit_count: yard.visit_count + 1}}
          - {read: visits, key: input.visit_id, as: visit}
          - if: not visit.is_shown
            then:
              - {call: signs, key: input.visit_id, values: {dock: visit.dock}}
              - {update: visits, key: input.visit_id, set: {is_shown: true}}
runtime:
  operations:
    gate.assign: {delivery: at_least_once, routing: round_robin}
  externals:
    signs: {late_calls: excluded}
  services:
    gate: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
