# A version guard drops the toll of a late scan. The toll has a fee added.
# expect fleet.track/recoverability: not_proven
topics:
  scans: {fields: {scan_id: string, truck_id: string, version: sequence, location: string, euros: int}, identity: scan_id}
  tolls: {fields: {scan_id: string, location: string, amount: int}, identity: scan_id}
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {version: int, location: string}, initial: present}
    operations:
      track:
        subscribe: scans
        steps:
          - transaction:
              - {update: trucks, key: input.truck_id, where: row.version < input.version, set: {version: input.version, location: input.location}, as: is_newer}
              - if: is_newer
                then: {publish: tolls, outbox: events, values: {scan_id: input.scan_id, location: input.location, amount: input.euros + 5}}
runtime:
  topics:
    scans: {ordering: none}
  operations:
    fleet.track: {delivery: at_least_once}
