# A request charges and then rejects on a deadline.
# expect sale/invariants: proven
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, booked], final_state: row.charged == row.booked, covers: psp}
services:
  billing:
    tables: {bookings: {key: order_id, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {insert: bookings, key: input.order_id, on_conflict: ignore, counts: {sale.booked: input.order_id}}


