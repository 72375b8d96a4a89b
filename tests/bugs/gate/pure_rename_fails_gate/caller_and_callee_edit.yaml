# expect exit: 0
topics:
  orders: {fields: {order_id: string, price: int, fee: int}, identity: order_id}
externals:
  stripe: {idempotency: by_key, on_mismatch: replay, renamed_from: psp}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: stripe, key: [input.order_id, freight], values: {amount: input.price}, required: true}
  customs:
    operations:
      handle_order:
        subscribe: orders
        steps: {call: customs.pay_duty, values: {order_id: input.order_id, fee: input.fee}, required: true}
      pay_duty:
        request: {fields: {order_id: string, fee: int}, identity: order_id}
        steps: {call: stripe, key: input.order_id, values: {amount: input.fee}, required: true}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    customs.handle_order: {delivery: at_least_once}
