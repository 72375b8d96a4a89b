# A late scan rightly leaves the location as it is, but its toll gets no row.
# expect fleet.track/recoverability: not_proven
topics:
  scans: {fields: {scan_id: string, truck_id: string, version: sequence, location: string, amount: int}, identity: scan_id}
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {location: string, version: int}, initial: present}
      tolls: {key: scan_id, columns: {amount: int}, initial: absent}
    operations:
      track:
        subscribe: scans
        steps:
          transaction:
            - {update: trucks, key: input.truck_id, where: row.version < input.version, set: {location: input.location, version: input.version}, as: is_newer}
            - {if: is_newer, then: {insert: tolls, key: input.scan_id, values: {amount: input.amount}}}
runtime:
  operations:
    fleet.track: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
