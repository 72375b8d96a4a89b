# Two orders pay for one seat. The branch of the lost claim only logs, and has a handler that fails.
# expect shop.book/race_freedom: disproven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {owner: {optional: string}}, initial: present}
      log: {key: entry_id, bookkeeping: true}
    operations:
      book:
        request: {fields: {order_id: string, seat_id: string}, identity: order_id}
        steps:
          - {read: seats, key: input.seat_id, as: seat}
          - {if: seat.owner != null and seat.owner != input.order_id, then: {return: taken}}
          - update: seats
            key: input.seat_id
            where: row.owner == null or row.owner == input.order_id
            set: {owner: input.order_id}
            as: is_claimed
          - if: not is_claimed
            then: {insert: log, key: fresh(), on_error: {fail: log_unavailable}}
          - {call: psp, key: input.order_id}
runtime:
  operations:
    shop.book: {routing: round_robin}
