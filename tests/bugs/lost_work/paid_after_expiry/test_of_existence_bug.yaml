# The hold expires before the event, whose update then misses. The handler only tests that the row exists.
# expect bikes.confirm/recoverability: not_proven
topics: {paid: {fields: {rental: string}, identity: rental}}
externals: {psp: {idempotency: by_key, once_per: step}}
services:
  bikes:
    tables: {rentals: {key: rental, columns: {status: [held, confirmed, lapsed]}, initial: absent}}
    operations:
      hold:
        request: {fields: {rental: string, amount: int}, identity: rental}
        steps:
          - {insert: rentals, key: input.rental, values: {status: held}, on_conflict: ignore}
          - {call: psp, key: [charge, input.rental], values: {amount: input.amount}}
          - {publish: paid, values: {rental: input.rental}}
      lapse:
        poll: {table: rentals, where: row.status == held and expired()}
        steps: {update: rentals, key: input.rental, where: row.status == held, set: {status: lapsed}}
      confirm:
        subscribe: paid
        steps:
          - transaction:
              - {read: rentals, key: input.rental, for_update: true, as: current}
              - {if: not exists(current), then: {fail: early}}
              - {update: rentals, key: input.rental, where: row.status == held, set: {status: confirmed}}
runtime: {operations: {bikes.hold: {delivery: at_least_once}, bikes.confirm: {delivery: at_least_once}}}
