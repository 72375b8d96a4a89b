# Fix: the old truck is saved under the request.
# expect shop.reassign/recoverability: proven
externals:
  fleet: {idempotency: by_key, on_mismatch: replay}
  release: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads:
        key: load_id
        columns: {truck_id: string}
        initial: present
      moves:
        key: load_id
        columns: {old_truck_id: string}
        initial: absent
    operations:
      reassign:
        request:
          fields: {load_id: string}
          identity: load_id
        steps:
        - {call: fleet, key: input.load_id, as: truck}
        - transaction:
          - {read: loads, key: input.load_id, for_update: true, as: load}
          - insert: moves
            key: input.load_id
            values: {old_truck_id: load.truck_id}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: loads
              key: input.load_id
              set: {truck_id: truck.id}
        - {read: moves, key: input.load_id, as: move}
        - call: release
          key: input.load_id
          values: {truck_id: move.old_truck_id}
runtime:
  operations:
    shop.reassign: {routing: round_robin}
