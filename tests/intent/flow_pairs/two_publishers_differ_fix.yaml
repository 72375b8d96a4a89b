# Two publishers send one order with different channels, which the bug has in its key.
# expect psp/once_per: proven
topics:
  charges: {fields: {order_id: string, channel: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  web:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: charges, values: {order_id: input.order_id, channel: web}}]}
  phone:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: charges, values: {order_id: input.order_id, channel: phone}}]}
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: [input.order_id]}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
