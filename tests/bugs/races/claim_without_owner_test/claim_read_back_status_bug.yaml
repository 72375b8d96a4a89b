# The claim is confirmed by reading back the status and not the driver, so both drivers are paid.
# expect rides.accept/race_freedom: not_proven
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
        - {if: ride.status == assigned, then: [{call: payouts, key: [input.ride_id, input.driver_id]}]}
runtime:
  operations:
    rides.accept: {routing: round_robin}
