# Two requests each get a ticket for one seat.
# expect shop.sell/race_freedom: not_proven
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {is_sold: bool}, initial: present}
      tickets: {key: ticket_id, columns: {seat_id: string}, initial: absent}
    operations:
      sell:
        request: {fields: {request_id: string, seat_id: string}, identity: request_id}
        steps:
        - transaction:
          - {update: seats, key: input.seat_id, where: not row.is_sold, set: {is_sold: true}}
          - {insert: tickets, key: input.request_id, values: {seat_id: input.seat_id}, on_conflict: ignore}
runtime:
  operations:
    shop.sell: {routing: round_robin}
