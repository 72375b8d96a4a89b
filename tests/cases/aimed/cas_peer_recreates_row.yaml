# A peer replaces the row, and the version starts again.
# expect shop.book/race_freedom: disproven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {version: int, owner: {optional: string}}, initial: present}
      log: {key: id}
    operations:
      hold:
        request: {fields: {order_id: string, seat_id: string}, identity: order_id}
        steps:
          - transaction:
              - {delete: seats, key: input.seat_id}
              - {insert: seats, key: input.seat_id, values: {version: 0, owner: input.order_id}}
        requires: {idempotency: false, recoverability: false, race_freedom: false}
      book:
        request: {fields: {order_id: string, seat_id: string, other_id: string}, identity: order_id}
        steps:
          - {read: seats, key: input.seat_id, as: seat}
          - {if: seat.owner != null, then: {return: taken}}
          - {update: seats, key: input.seat_id, where: row.version == seat.version, set: {version: row.version + 1, owner: input.order_id}, as: swapped}
          - {if: not swapped, then: {fail: conflict}}
          - {call: psp, key: input.order_id}
        requires: {idempotency: false, recoverability: false}
runtime:
  operations: {shop.book: {routing: round_robin}}
