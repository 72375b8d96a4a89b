# A projection keeps the newest position of a vehicle, and publishes each one that it applies.
# expect tracking.project/idempotency: proven
# expect tracking.project/recoverability: proven
# expect tracking.project/race_freedom: proven
# expect tracking.project/ordering: proven
topics:
  positions: {fields: {event_id: string, vehicle_id: string, version: sequence, place: string}, identity: event_id}
  moves: {fields: {event_id: string, place: string}, identity: event_id}
services:
  tracking:
    tables:
      vehicles: {key: vehicle_id, columns: {version: int, place: string}, initial: {version: 0}}
    operations:
      project:
        subscribe: positions
        requires: {ordering: {key: vehicle_id}}
        steps:
          - {read: vehicles, key: input.vehicle_id, as: cached}
          - {if: cached.version >= input.version, then: {return: ok}}
          - transaction:
              - {read: vehicles, key: input.vehicle_id, for_update: true, as: vehicle}
              - if: vehicle.version < input.version
                then:
                  - {update: vehicles, key: input.vehicle_id, set: {version: input.version, place: input.place}}
                  - {publish: moves, outbox: events, values: {event_id: input.event_id, place: input.place}, bookkeeping: true}
runtime:
  operations:
    tracking.project: {delivery: at_least_once, routing: round_robin}
  services:
    tracking: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
