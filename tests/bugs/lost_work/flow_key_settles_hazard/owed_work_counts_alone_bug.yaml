# Only the confirmation counts, so a lapsed hold has no row that could fail the `final_state`.
# expect space.confirm/recoverability: not_proven
topics:
  deposits: {fields: {hold_id: string}, identity: hold_id}
externals:
  psp: {idempotency: by_key}
flows:
  booking: {key: hold_id, counters: [confirmed], final_state: row.confirmed == 1}
services:
  cashier:
    operations:
      pay:
        request: {fields: {hold_id: string}, identity: hold_id}
        steps:
          - {call: psp, key: input.hold_id}
          - {publish: deposits, values: {hold_id: input.hold_id}}
  space:
    tables:
      holds: {key: hold_id, columns: {status: [held, confirmed, lapsed]}, initial: {status: held}}
    operations:
      expire:
        poll: {table: holds, where: row.status == held and expired()}
        steps: {update: holds, key: input.hold_id, where: row.status == held, set: {status: lapsed}}
      confirm:
        subscribe: deposits
        steps: {update: holds, key: input.hold_id, where: row.status == held, set: {status: confirmed}, counts: {booking.confirmed: input.hold_id}}
runtime:
  operations:
    space.confirm: {delivery: at_least_once}
