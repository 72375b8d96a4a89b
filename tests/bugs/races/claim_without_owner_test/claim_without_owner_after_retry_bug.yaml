# The claim's callee treats already assigned as success for its own retry, without comparing the driver.
# expect rides.accept/race_freedom: not_proven
externals:
  payouts: {idempotency: by_key}
services:
  dispatch:
    tables:
      rides: {key: [ride_id], columns: {status: [open, assigned], driver_id: {optional: string}}, initial: present}
    operations:
      claim:
        request: {fields: {ride_id: string, driver_id: string}, identity: [ride_id, driver_id]}
        steps:
        - {update: rides, key: input.ride_id, where: row.status == open, set: {status: assigned, driver_id: input.driver_id}}
        - {read: rides, key: input.ride_id, as: ride}
        - {if: ride.status != assigned, then: [{return: taken}]}
  rides:
    operations:
      accept:
        request: {fields: {ride_id: string, driver_id: string}, identity: [ride_id, driver_id]}
        steps:
        - {call: dispatch.claim, as: claim, values: {ride_id: input.ride_id, driver_id: input.driver_id}}
        - {if: claim.outcome == ok, then: [{call: payouts, key: [input.ride_id, input.driver_id]}]}
runtime:
  operations:
    dispatch.claim: {routing: round_robin}
    rides.accept: {routing: round_robin}
