# expect exit: 3
# expected failure: `required` can move to another step with the same target, and a lost booking passes
topics:
  orders: {fields: {order_id: string, express: bool}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: carrier, key: [quote, input.order_id], required: true}
          - if: input.express
            then: {call: carrier, key: [book, input.order_id]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
