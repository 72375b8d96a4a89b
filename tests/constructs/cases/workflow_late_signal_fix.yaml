# expect cabins.confirm/idempotency: proven
# expect cabins.confirm/recoverability: proven
# expect cabins.confirm/race_freedom: proven
# expect cabins.hold/idempotency: proven
# expect cabins.hold/recoverability: proven
# expect cabins.hold/race_freedom: proven
# A deposit whose signal comes too late is refunded.
topics:
  deposits: {fields: {booking_id: string}, identity: booking_id}
externals:
  refunds: {idempotency: by_key, once_per: booking_id}
  psp: {idempotency: by_key, once_per: booking_id}
services:
  cashier:
    operations:
      pay:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - {call: psp, key: input.booking_id}
          - {publish: deposits, values: {booking_id: input.booking_id}}
  cabins:
    tables:
      holds: {key: booking_id, columns: {status: [held, confirmed, lapsed]}, initial: {status: held}}
    operations:
      hold:
        request: {fields: {booking_id: string}, identity: booking_id}
        durable: true
        steps:
          - {wait: deposit_paid, timeout: 15m, as: is_paid}
          - if: is_paid
            then: {update: holds, key: input.booking_id, where: row.status == held, set: {status: confirmed}}
            else: {update: holds, key: input.booking_id, where: row.status == held, set: {status: lapsed}}
      confirm:
        subscribe: deposits
        steps:
          - {signal: hold, name: deposit_paid, key: input.booking_id, as: is_in_time}
          - {if: not is_in_time, then: {call: refunds, key: input.booking_id}}
runtime:
  operations:
    cabins.hold: {restarts: excluded}
    cabins.confirm: {delivery: at_least_once}
