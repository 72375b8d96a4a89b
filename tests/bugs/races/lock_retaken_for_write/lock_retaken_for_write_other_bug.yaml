# Two loads are dispatched to one truck between the first transaction and the second.
# expect fleet.assign/race_freedom: not_proven
# expected failure: A lock that is released between the charge and its record turns a disproven race into a proof
topics:
  loads: {fields: {load_id: string, truck_id: string}, identity: load_id}
  dispatches: {fields: {load_id: string, truck_id: string}, identity: load_id}
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {status: [free, busy]}, initial: present}
    operations:
      assign:
        subscribe: loads
        steps:
          - transaction:
              - {read: trucks, key: input.truck_id, for_update: true, as: truck}
              - {if: truck.status == busy, then: {return: taken}}
              - {publish: dispatches, outbox: events, values: {load_id: input.load_id, truck_id: input.truck_id}}
          - {update: trucks, key: input.truck_id, where: row.status == free, set: {status: busy}}
runtime:
  operations:
    fleet.assign: {delivery: at_least_once, routing: round_robin}
