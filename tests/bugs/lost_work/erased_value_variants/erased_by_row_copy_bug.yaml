# The update keeps the old truck in a second column, and the retry overwrites that too.
# expect shop.move/recoverability: not_proven
externals:
  release: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads: {key: load_id, columns: {truck_id: string, old_truck_id: string}, initial: present}
    operations:
      move:
        request: {fields: {load_id: string, truck_id: string}, identity: load_id}
        steps:
          - {update: loads, key: input.load_id, set: {old_truck_id: row.truck_id, truck_id: input.truck_id}, bookkeeping: true}
          - {read: loads, key: input.load_id, as: load}
          - {call: release, key: input.load_id, values: {truck_id: load.old_truck_id}}
