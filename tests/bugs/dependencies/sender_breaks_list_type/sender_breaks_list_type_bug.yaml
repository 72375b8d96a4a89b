# The shop forwards `invoice`, which the topic's type lacks. Billing acknowledges it and never charges.
# expect billing.charge/recoverability: not_proven
# expected failure: A sender can send a value outside a field's list type, and the receiver is proven without that value
topics:
  orders: {fields: {order_id: string, method: [card, bank]}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string, method: [card, bank, invoice]}, identity: order_id}
        steps: {publish: orders, values: {order_id: input.order_id, method: input.method}}
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - if: input.method in (card, bank)
            then: {call: psp, key: input.order_id, required: true}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
