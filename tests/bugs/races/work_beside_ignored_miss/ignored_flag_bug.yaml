# Two requests for one seat both publish its sale.
# expect app.h/race_freedom: not_proven
topics:
  out:
    fields: {event_id: string}
    identity: [event_id]
services:
  app:
    tables:
      joins:
        key: [order_id]
        columns: {is_paid: bool, is_packed: bool}
        initial: {is_paid: false, is_packed: false}
    operations:
      h:
        request:
          fields: {event_id: string, seat_id: string}
          identity: [event_id]
        steps:
        - transaction:
          - update: joins
            key: [input.seat_id]
            where: not row.is_paid
            set: {is_paid: true}
          - publish: out
            outbox: events
            values: {event_id: input.event_id}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
