# expect exit: 3
topics:
  orders: {fields: {order_id: string, account_id: string, amount: int, account_ref: unique, kind: [normal, sample]}, identity: order_id}
  shipments: {fields: {order_id: string, kind: string}, identity: [order_id, kind]}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  mailer: {idempotency: none}
runtime:
  operations:
    shop.handle: {delivery: at_least_once}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      accounts: {key: id, columns: {total: int}, initial: present}
      stock: {key: id, columns: {free: int}, invariant: row.free >= 0}
      bookings: {key: order_id, columns: {status: [new, booked]}, initial: absent}
    operations:
      handle:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {read: accounts, key: input.account_ref, as: account}
                  - {update: accounts, key: input.account_ref, set: {total: account.total + 1}}
