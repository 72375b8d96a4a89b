# expect psp/once_per: proven
# Two services compute the identifier of a charge, and one sends it to the other.
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {charge_id: string, order_id: string}, identity: charge_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      charge: {subscribe: charges, steps: {call: psp, key: input.charge_id}}
  checkout:
    operations:
      request_charge:
        subscribe: orders
        steps: {publish: charges, values: {charge_id: "derive(charge, input.order_id)", order_id: input.order_id}}
  express:
    operations:
      charge: {subscribe: orders, steps: {call: psp, key: "derive(charge, input.order_id)"}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    checkout.request_charge: {delivery: at_least_once}
    express.charge: {delivery: at_least_once}
