# The correct twin of claim_read_back_status_bug.yaml.
# expect rides.accept/race_freedom: proven
externals:
  payouts: {idempotency: by_key}
services:
  rides:
    tables:
      rides: {key: [ride_id], columns: {status: [open, assigned], driver_id: {optional: string}}, initial: present}
    operations:
      accept:
        request: {fields: {ride_id: string, driver_id: string}, identity: [ride_id, driver_id]}
        steps:
        - {update: rides, key: input.ride_id, where: row.status == open, set: {status: assigned, driver_id: input.driver_id}}
        - {read: rides, key: input.ride_id, as: ride}
        - {if: ride.driver_id == input.driver_id, then: [{call: payouts, key: [input.ride_id, input.driver_id]}]}
runtime:
  operations:
    rides.accept: {routing: round_robin}
