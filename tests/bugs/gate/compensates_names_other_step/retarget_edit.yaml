# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {order_id: string, account_id: string, amount: int, kind: [normal, sample]}, identity: order_id}
  shipments: {fields: {order_id: string, kind: string}, identity: [order_id, kind]}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  undo: {idempotency: by_key}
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
          - {call: psp, key: input.order_id, as: payment}
          - if: payment.outcome == declined
            then: {return: no_truck, rejected: true}
          - {call: carrier, key: input.order_id, as: booking}
          - if: booking.outcome == declined
            then:
              - {call: undo, key: input.order_id, compensates: payment}
              - {return: declined, rejected: true}
