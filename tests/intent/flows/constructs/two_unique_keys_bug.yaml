# The index is on the address, so two tickets can have one seat.
# expect sale/invariants: disproven
flows:
  sale: {key: seat, counters: [sold], invariant: row.sold <= 1}
services:
  seats:
    tables:
      tickets: {key: id, columns: {seat: string, email: string}, initial: absent, unique_indexes: {by_column: email}}
    operations:
      buy:
        request: {fields: {id: string, seat: string, email: string}, identity: id}
        steps: {insert: tickets, key: input.id, values: {seat: input.seat, email: input.email}, on_conflict: ignore, counts: {sale.sold: input.seat}}
runtime:
  operations:
    seats.buy: {routing: round_robin}
