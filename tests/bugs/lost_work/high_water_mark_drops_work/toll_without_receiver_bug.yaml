# A late scan sends no toll. The receiver is outside the model.
# expect fleet.track/recoverability: not_proven
topics:
  scans: {fields: {scan_id: string, truck_id: string, version: sequence, location: string, amount: int}, identity: scan_id}
  tolls: {fields: {location: string, scan_id: string, amount: int}, identity: scan_id}
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {location: string, version: int}, initial: present}
    operations:
      track:
        subscribe: scans
        requires: {ordering: {key: truck_id}}
        steps:
          transaction:
            - {update: trucks, key: input.truck_id, where: row.version < input.version, set: {location: input.location, version: input.version}, as: is_newer}
            - {if: is_newer, then: {publish: tolls, outbox: events, values: {location: input.location, scan_id: input.scan_id, amount: input.amount}}}
runtime:
  topics: {scans: {ordering: none}}
  operations:
    fleet.track: {delivery: at_least_once}
