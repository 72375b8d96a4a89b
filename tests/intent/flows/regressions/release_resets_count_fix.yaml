# The repair of: a release resets the whole count, so five roots pass the limit.
# expect seat/invariants: proven
topics:
  events: {fields: {event_id: string, seat: string, kind: [held, released]}, identity: event_id}
flows:
  seat: {key: seat, counters: [held, released], invariant: row.held - row.released <= 2}
services:
  billing:
    tables:
      seats: {key: seat, columns: {count: int}, initial: {count: 0}}
      inbox: {key: event_id, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new and input.kind == held, then: {update: seats, key: input.seat, where: row.count < 2, set: {count: row.count + 1}, counts: {seat.held: input.seat}}}
              - {if: is_new and input.kind == released, then: {update: seats, key: input.seat, where: row.count > 0, set: {count: row.count - 1}, counts: {seat.released: input.seat}}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
