# Each race needs hundreds of rows that no input names.
# expect s.add/race_freedom: disproven
# expect s.add/idempotency: proven
# expect t.add/race_freedom: disproven
# expect u.add/race_freedom: disproven
services:
  s:
    tables:
      loads: {key: [truck_id, load_id], columns: {weight: {int: {min: 1, max: 99}}}, initial: absent}
    operations:
      add:
        request: {fields: {load_id: unique, truck_id: string, weight: {int: {min: 1, max: 99}}}, identity: load_id}
        steps:
          - {read: loads, prefix: input.truck_id, sum: row.weight, as: loaded}
          - {if: loaded.count >= 500, then: {return: full}}
          - {insert: loads, key: [input.truck_id, input.load_id], values: {weight: input.weight}, on_conflict: ignore}
  t:
    tables:
      loads: {key: [truck_id, load_id], columns: {weight: {int: {min: 1, max: 99}}}, initial: absent}
    operations:
      add:
        request: {fields: {load_id: unique, truck_id: string, weight: {int: {min: 1, max: 99}}}, identity: load_id}
        steps:
          - {read: loads, prefix: input.truck_id, sum: row.weight, as: loaded}
          - {if: loaded.sum + input.weight > 24000, then: {return: full}}
          - {insert: loads, key: [input.truck_id, input.load_id], values: {weight: input.weight}, on_conflict: ignore}
  u:
    tables:
      loads: {key: [truck_id, load_id], columns: {weight: {int: {min: 1, max: 99}}}, initial: absent}
    operations:
      add:
        request: {fields: {load_id: unique, truck_id: string, weight: {int: {min: 1, max: 99}}}, identity: load_id}
        steps:
          - {read: loads, prefix: input.truck_id, sum: row.weight, as: loaded}
          - {if: loaded.count == 1000, then: {return: full}}
          - {insert: loads, key: [input.truck_id, input.load_id], values: {weight: input.weight}, on_conflict: ignore}
runtime: {operations: {s.add: {routing: round_robin}, t.add: {routing: round_robin}, u.add: {routing: round_robin}}}
