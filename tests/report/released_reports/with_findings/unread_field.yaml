# The version that is compared comes from a later read than the decision.
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {version: int, owner: {optional: string}}, initial: present}
      log: {key: id}
    operations:
      book:
        request: {fields: {order_id: string, seat_id: string, other_id: string}, identity: order_id}
        steps:
          - {read: seats, key: input.seat_id, as: seat}
          - {if: seat.owner != null, then: {return: taken}}
          - {read: seats, key: input.seat_id, as: other}
          - {update: seats, key: input.seat_id, where: row.version == other.version, set: {version: row.version + 1, owner: input.order_id}, as: swapped}
          - {if: not swapped, then: {fail: conflict}}
          - {call: psp, key: input.order_id}
        requires: {idempotency: false, recoverability: false}
runtime:
  operations: {shop.book: {routing: round_robin}}
