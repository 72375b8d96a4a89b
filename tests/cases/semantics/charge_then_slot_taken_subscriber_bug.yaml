# An attempt charges and crashes before its commit. The retry finds the slot taken, and only reports that.
# expect shop.book/recoverability: disproven
topics:
  orders: {fields: {order_id: string, slot_id: string}, identity: order_id}
  handled_orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      slots: {key: slot_id, columns: {is_free: bool}}
    operations:
      book:
        subscribe: orders
        steps:
          - transaction:
              - {update: slots, key: input.slot_id, where: row.is_free, set: {is_free: false}, as: is_taken}
              - {if: is_taken, then: {call: psp, key: input.order_id}}
          - {publish: handled_orders, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
