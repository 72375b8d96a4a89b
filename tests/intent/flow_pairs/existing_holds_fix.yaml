# As e10, with holds that exist from the start and that no step writes.
# expect seats/invariants: proven
externals:
  printer: {idempotency: by_key}
flows:
  seats: {key: seat, counters: [sold], invariant: row.sold <= 1, covers: printer}
services:
  booking:
    tables: {holds: {key: hold_id, columns: {seat: string}}}
    operations:
      confirm:
        request: {fields: {hold_id: string}, identity: hold_id}
        steps:
          - {read: holds, key: input.hold_id, as: held}
          - {if: exists(held), then: [{call: printer, key: held.seat, counts: {seats.sold: held.seat}}]}

