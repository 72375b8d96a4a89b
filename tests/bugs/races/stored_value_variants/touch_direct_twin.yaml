# Control: the slot is taken in the same handler.
# expect shop.book/race_freedom: not_proven
services:
  shop:
    tables:
      trucks:
        key: truck_id
        columns: {free: int, touched: string}
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      book:
        request:
          fields: {request_id: string, truck_id: string}
          identity: request_id
        steps:
        - update: trucks
          key: input.truck_id
          where: row.free > 0
          set: {touched: fresh()}
          bookkeeping: true
          as: has_room
        - if: has_room
          then:
          - transaction:
            - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
            - if: is_new
              then:
              - update: trucks
                key: input.truck_id
                set: {free: row.free - 1}
runtime:
  operations:
    shop.book: {routing: round_robin}
