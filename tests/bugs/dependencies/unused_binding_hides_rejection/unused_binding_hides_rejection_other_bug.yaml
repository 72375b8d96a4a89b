# The gateway answers `ok` to a rejection.
# expect shop.fulfil/recoverability: not_proven
# expected failure: An `as` that no step uses lets a caller ignore its callee's rejection
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    operations:
      fulfil:
        subscribe: orders
        steps: {call: gateway.book, values: {order_id: input.order_id}, required: true}
  gateway:
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: shipping.book, values: {order_id: input.order_id}, as: booking}
  shipping:
    tables:
      trucks: {key: truck_id, columns: {free: int, version: int}, initial: present}
      bookings: {key: order_id, initial: absent}
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: trucks, key: main, as: truck}
          - transaction:
              - {insert: bookings, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: trucks, key: main, where: row.version == truck.version, set: {free: truck.free - 1, version: truck.version + 1}, as: swapped}
              - {if: not swapped, then: {return: conflict, rejected: true, rollback: true}}
runtime:
  operations:
    shop.fulfil: {delivery: at_least_once}
