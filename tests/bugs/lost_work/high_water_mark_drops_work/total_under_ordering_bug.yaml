# A late scan rightly leaves the location as it is, but its distance is missing from the total.
# expect fleet.track/recoverability: not_proven
topics:
  scans: {fields: {truck_id: string, version: sequence, location: string, distance: int}, identity: [truck_id, version]}
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {location: string, version: int}, initial: present}
      totals: {key: truck_id, columns: {distance: int}, initial: present}
    operations:
      track:
        subscribe: scans
        steps:
          transaction:
            - {update: trucks, key: input.truck_id, where: row.version < input.version, set: {location: input.location, version: input.version}, as: is_newer}
            - {if: is_newer, then: {update: totals, key: input.truck_id, set: {distance: row.distance + input.distance}}}
        requires: {ordering: {key: truck_id}}
runtime:
  topics: {scans: {ordering: none}}
  operations: {fleet.track: {delivery: at_least_once}}
