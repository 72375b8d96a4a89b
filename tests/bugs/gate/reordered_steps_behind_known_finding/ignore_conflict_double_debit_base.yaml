topics:
  orders: {fields: {order_id: string, amount: int, kind: [normal, sample]}, identity: order_id}
  shipments: {fields: {order_id: string, kind: string}, identity: [order_id, kind]}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key}
  mailer: {idempotency: none}
  legacy: {idempotency: none}
runtime:
  operations:
    shop.handle: {delivery: at_least_once}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      accounts: {key: id, columns: {total: int}, initial: present}
      bookings: {key: order_id, columns: {status: [new, booked]}, initial: absent}
    operations:
      handle:
        subscribe: orders
        steps:
          - if: input.kind == sample
            then:
              - {update: accounts, key: 1, set: {total: row.total + 1}}
              - return: ok
          - transaction:
              - {read: inbox, key: input.order_id, as: seen}
              - if: exists(seen)
                then: {return: ok}
              - {update: accounts, key: 2, set: {total: row.total - input.amount}}
              - {insert: inbox, key: input.order_id}
