# An index admits one ticket for a seat.
# expect sale/invariants: proven
flows:
  sale: {key: seat, counters: [sold], invariant: row.sold <= 1}
services:
  seats:
    tables:
      tickets: {key: id, columns: {seat: string, email: string}, initial: absent, unique_indexes: {by_column: seat}}
    operations:
      buy:
        request: {fields: {id: string, seat: string, email: string}, identity: id}
        steps: {insert: tickets, key: input.id, values: {seat: input.seat, email: input.email}, on_conflict: ignore, counts: {sale.sold: input.seat}}
runtime:
  operations:
    seats.buy: {routing: round_robin}
