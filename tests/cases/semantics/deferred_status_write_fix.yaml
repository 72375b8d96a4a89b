# The subscriber repeats the test.
# expect shop.book/race_freedom: proven
topics:
  approved: {fields: {order_id: string, seat_id: string}, identity: order_id}
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {owner: {optional: string}}, initial: present}
      inbox: {key: order_id, bookkeeping: true}
    operations:
      book:
        request: {fields: {order_id: string, seat_id: string}, identity: order_id}
        steps:
          - transaction:
              - {read: seats, key: input.seat_id, for_update: true, as: seat}
              - {if: seat.owner == null, then: {publish: approved, outbox: events, values: {order_id: input.order_id, seat_id: input.seat_id}}}
      assign:
        subscribe: approved
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: seats, key: input.seat_id, where: row.owner == null, set: {owner: input.order_id}}}
runtime:
  operations: {shop.assign: {delivery: at_least_once, routing: round_robin}, shop.book: {routing: round_robin}}
