# The publisher prices from a mutable row on each attempt, and the subscriber keys by order and amount.
# expect psp/once_per: proven
topics:
  priced: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  pricing:
    tables:
      prices: {key: sku, columns: {amount: int}, initial: present}
    operations:
      set_price:
        request: {fields: {request_id: string, sku: string, amount: int}, identity: request_id}
        steps: [{update: prices, key: input.sku, set: {amount: input.amount}}]
      place:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {read: prices, key: input.sku, as: price}
          - {publish: priced, values: {order_id: input.order_id, amount: price.amount}}
  billing:
    operations:
      pay: {subscribe: priced, steps: [{call: psp, key: input.order_id, values: {amount: input.amount}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
