# A depot has two docks. A truck that finds both busy is acknowledged and never unloaded. The lock
# on the event excludes duplicates, so the bug needs three different inputs at the same time: with
# `inputs: 2` or `concurrency: 2`, both requirements hold.
# expect depot.unload/idempotency: proven
# expect depot.unload/recoverability: disproven
# expect depot.unload/race_freedom: proven
topics:
  arrivals:
    fields: {event_id: string, depot_id: string}
    identity: event_id
externals:
  crane: {idempotency: by_key, once_per: step}
services:
  depot:
    tables:
      depots: {key: depot_id, columns: {load_count: int}, initial: {load_count: 0}}
      inbox: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      unload:
        subscribe: arrivals
        steps:
          - lock: arrival
            key: input.event_id
            lifetime: session
            steps:
              - lock: first_dock
                key: input.depot_id
                lifetime: session
                steps:
                  - {call: crane, key: input.event_id}
                on_busy:
                  - lock: second_dock
                    key: input.depot_id
                    lifetime: session
                    steps:
                      - {call: crane, key: input.event_id}
                    on_busy:
                      - return: ok
              - transaction:
                  - {insert: inbox, key: input.event_id, on_conflict: ignore, as: inserted}
                  - if: inserted
                    then:
                      - {update: depots, key: input.depot_id, set: {load_count: row.load_count + 1}}
        requires:
          idempotency: true
          recoverability: guaranteed
runtime:
  operations:
    depot.unload: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
