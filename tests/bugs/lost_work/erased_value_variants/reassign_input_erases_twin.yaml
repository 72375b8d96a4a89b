# The retry releases the new truck, which the input names.
# expect shop.reassign/recoverability: not_proven
externals:
  release: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads:
        key: load_id
        columns: {truck_id: string}
        initial: present
    operations:
      reassign:
        request:
          fields: {load_id: string, truck_id: string}
          identity: load_id
        steps:
        - {read: loads, key: input.load_id, as: load}
        - update: loads
          key: input.load_id
          set: {truck_id: input.truck_id}
        - call: release
          key: input.load_id
          values: {truck_id: load.truck_id}
runtime:
  operations:
    shop.reassign: {routing: round_robin}
