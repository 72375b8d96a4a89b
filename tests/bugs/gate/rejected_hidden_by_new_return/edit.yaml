# expect exit: 3
# expected failure: A `return` that becomes `rejected` is not reported if the edit adds any other `return`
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
          - if: not input.express
            then: {return: skipped, rejected: true}
          - {call: carrier, key: input.order_id, required: true}
          - {return: booked}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
