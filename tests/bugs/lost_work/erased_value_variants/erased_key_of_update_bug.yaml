# The old truck is freed after the load names the new one, so the retry frees the new one.
# expect shop.move/recoverability: not_proven
services:
  shop:
    tables:
      loads: {key: load_id, columns: {truck_id: string}, initial: present}
      trucks: {key: truck_id, columns: {is_free: bool}, initial: present}
    operations:
      move:
        request: {fields: {load_id: string, truck_id: string}, identity: load_id}
        steps:
          - {read: loads, key: input.load_id, as: load}
          - {update: loads, key: input.load_id, set: {truck_id: input.truck_id}}
          - {update: trucks, key: load.truck_id, set: {is_free: true}}
