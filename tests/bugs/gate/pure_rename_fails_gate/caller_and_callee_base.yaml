topics:
  orders: {fields: {order_id: string, price: int, fee: int}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: [input.order_id, freight], values: {amount: input.price}, required: true}
  customs:
    operations:
      on_order:
        subscribe: orders
        steps: {call: customs.clear_duty, values: {order_id: input.order_id, fee: input.fee}, required: true}
      clear_duty:
        request: {fields: {order_id: string, fee: int}, identity: order_id}
        steps: {call: psp, key: input.order_id, values: {amount: input.fee}, required: true}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    customs.on_order: {delivery: at_least_once}
