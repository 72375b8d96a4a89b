# The caller gives up within the window of its callee.
# expect payments.charge/idempotency: proven
# expect shop.pay/idempotency: proven
topics:
  orders: &order {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
services:
  payments:
    operations:
      charge: {request: *order, steps: {call: psp, key: input.order_id}}
  shop:
    operations:
      pay: {subscribe: orders, steps: {call: payments.charge, values: {order_id: input.order_id}}}
runtime:
  operations:
    payments.charge: {retry_window: 1h}
    shop.pay: {delivery: at_least_once, retry_window: 1h}
