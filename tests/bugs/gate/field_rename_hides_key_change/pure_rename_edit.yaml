# expect exit: 0
# expected failure: Renaming fields hides a change of the idempotency key or of the identity
topics:
  orders: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      trucks: {key: truck_id, columns: {vacant: int, taken: int}, invariant: row.vacant >= 0}
    operations:
      place:
        subscribe: orders
        requires: {idempotency: false}
        steps:
          - {update: trucks, key: input.order_id, where: row.vacant > 0, set: {vacant: row.vacant - 1, taken: row.taken + 1}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
