# A bonus is paid again once a stored counter has reached a distant value, or has been reset.
# expect bank/once_per: not_proven
topics:
  rides: {fields: {ride_id: string, driver_id: string}, identity: ride_id}
  bonuses: {fields: {ride_id: string, driver_id: string}, identity: ride_id}
externals:
  bank: {idempotency: by_key, once_per: driver_id}
services:
  drivers:
    tables:
      drivers: {key: driver_id, columns: {rides: int}, initial: {rides: 0}}
      seen: {key: ride_id, bookkeeping: true, initial: absent}
    operations:
      count:
        subscribe: rides
        steps:
          - transaction:
              - {insert: seen, key: input.ride_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: drivers, key: input.driver_id, set: {rides: row.rides + 1}}
              - {read: drivers, key: input.driver_id, as: driver}
              - {update: drivers, key: input.driver_id, where: row.rides >= 5, set: {rides: 0}}
              - {if: driver.rides == 1, then: {publish: bonuses, outbox: events, values: {ride_id: input.ride_id, driver_id: input.driver_id}}}
  payouts:
    operations:
      pay:
        subscribe: bonuses
        steps: {call: bank, key: input.ride_id}
runtime:
  operations:
    drivers.count: {delivery: at_least_once}
    payouts.pay: {delivery: at_least_once}
