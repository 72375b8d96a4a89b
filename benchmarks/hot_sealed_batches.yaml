# Parcels fill a cage under snapshot isolation. Each third parcel seals the cage and starts a new one.
# expect sorting.add_parcel/idempotency: proven
# expect sorting.add_parcel/recoverability: proven
# expect sorting.add_parcel/race_freedom: proven
topics:
  sorted_parcels:
    fields: {parcel_id: string, chute_id: string}
    identity: parcel_id
  sealed_cages: {fields: {cage_id: string}, identity: cage_id}
externals:
  label_printer: {idempotency: by_key, once_per: step}
services:
  sorting:
    tables:
      chutes: {key: chute_id, columns: {parcel_count: int, cage_id: string}, initial: {parcel_count: 0}}
      placements: {key: parcel_id, columns: {cage_id: string}, initial: absent}
    operations:
      add_parcel:
        subscribe: sorted_parcels
        steps:
          - isolation: snapshot
            transaction:
              - {read: placements, key: input.parcel_id, as: earlier}
              - if: not exists(earlier)
                then:
                  - {read: chutes, key: input.chute_id, as: chute}
                  - {insert: placements, key: input.parcel_id, values: {cage_id: chute.cage_id}}
                  - if: chute.parcel_count >= 2
                    then:
                      - {update: chutes, key: input.chute_id, set: {parcel_count: 0, cage_id: fresh()}}
                      - {publish: sealed_cages, outbox: events, values: {cage_id: chute.cage_id}}
                    else:
                      - {update: chutes, key: input.chute_id, set: {parcel_count: chute.parcel_count + 1}}
          - {read: placements, key: input.parcel_id, as: placement}
          - {call: label_printer, key: input.parcel_id, values: {cage_id: placement.cage_id}}
runtime:
  operations:
    sorting.add_parcel: {delivery: at_least_once, routing: round_robin}
  externals:
    label_printer: {late_calls: excluded}
  services:
    sorting: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
