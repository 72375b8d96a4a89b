# Two holds of one seat are created, and each is confirmed without a guard on the seat.
# expect seats/invariants: disproven
topics:
  confirmed: {fields: {hold_id: string, seat: string}, identity: hold_id}
externals:
  printer: {idempotency: by_key}
flows:
  seats: {key: seat, counters: [sold], invariant: row.sold <= 1, covers: printer}
services:
  booking:
    tables: {holds: {key: hold_id, columns: {seat: string}, initial: absent}, owners: {key: seat, initial: absent}}
    operations:
      hold: {request: {fields: {hold_id: string, seat: string}, identity: hold_id}, steps: [{insert: holds, key: input.hold_id, values: {seat: input.seat}, on_conflict: ignore}]}
      confirm:
        request: {fields: {hold_id: string}, identity: hold_id}
        steps:
          - {read: holds, key: input.hold_id, as: held}
          - {if: not exists(held), then: [{return: missing}]}
          - transaction:
              - {insert: owners, key: input.hold_id, on_conflict: ignore, as: won}
              - {if: won, then: [{publish: confirmed, outbox: events, values: {hold_id: input.hold_id, seat: held.seat}}]}
  tickets:
    operations:
      issue: {subscribe: confirmed, steps: [{call: printer, key: input.hold_id, counts: {seats.sold: input.seat}}]}
runtime:
  operations:
    tickets.issue: {delivery: at_least_once}

