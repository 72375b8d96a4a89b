# expect exit: 3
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
              - {call: carrier, key: [input.order_id, sample], on_timeout: []}
              - return: ok
          - {read: bookings, key: input.order_id, as: booking}
          - if: not exists(booking)
            then:
              - {insert: bookings, key: input.order_id, values: {status: booked}, on_conflict: ignore}
              - {call: carrier, key: input.order_id}
