# A message fails until a later one of its partition has run, and `after_failure` is absent.
# expect sale/invariants: not_proven
topics:
  commands: {fields: {order_id: string, action: [ship, charge]}, identity: [order_id, action]}
externals:
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [placed, shipped]
    final_state: row.placed == row.shipped
    covers: carrier
services:
  orders:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, on_conflict: ignore, as: is_new, counts: {sale.placed: input.order_id}}
              - if: is_new
                then:
                  - {publish: commands, outbox: events, values: {order_id: input.order_id, action: ship}}
                  - {publish: commands, outbox: events, values: {order_id: input.order_id, action: charge}}
  fulfillment:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      apply:
        subscribe: commands
        steps:
          - if: input.action == charge
            then:
              - {insert: payments, key: input.order_id, on_conflict: ignore}
            else:
              - {read: payments, key: input.order_id, as: payment}
              - {if: not exists(payment), then: {fail: not_paid_yet}}
              - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime:
  topics:
    commands: {ordering: {key: order_id}}
  outboxes:
    orders.events: {ordering: preserved}
  operations:
    fulfillment.apply: {delivery: at_least_once}
