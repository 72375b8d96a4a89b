# No search would start from such a row.
# expect invalid
services:
  dispatch:
    tables:
      trucks: {key: truck_id, columns: {free: int}, initial: {free: [1, -1]}, invariant: row.free >= 0}
    operations:
      book:
        request: {fields: {truck_id: string}, identity: truck_id}
        steps: {update: trucks, key: input.truck_id, where: row.free > 0, set: {free: row.free - 1}}
