# A late scan sends no change event with its toll, and the operation requires `ordering`.
# expect fleet.track/recoverability: not_proven
topics:
  scans: {fields: {scan_id: string, truck_id: string, version: sequence, location: string, amount: int}, identity: scan_id}
  tolls: {fields: {location: string, scan_id: string, amount: int}, identity: scan_id}
externals:
  psp: {idempotency: by_key}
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
  billing:
    operations:
      charge:
        subscribe: tolls
        steps: {call: psp, key: input.scan_id, values: {amount: input.amount}}
runtime:
  topics: {scans: {ordering: none}}
  operations:
    fleet.track: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
