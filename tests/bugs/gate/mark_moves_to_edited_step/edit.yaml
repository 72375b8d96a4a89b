# expect exit: 3
# expected failure: A `bookkeeping` mark can move to another step if that step is edited too, and a double charge passes
topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: psp, key: fresh(), values: {amount: input.amount}, bookkeeping: true}
          - {insert: paid, key: input.order_id, on_conflict: ignore}
    tables:
      paid: {key: order_id}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
