# Each handler moves the order one stage on, and the first publishes the input of the second.
# expect shop.ship/recoverability: proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped]}, initial: present}
      shipments: {key: order_id, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}, as: is_new}
              - {if: is_new, then: {publish: paid, outbox: events, values: {order_id: input.order_id}}}
      ship:
        subscribe: paid
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.order_id, on_conflict: ignore}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
