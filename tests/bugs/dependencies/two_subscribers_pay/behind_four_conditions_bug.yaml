# Two services each charge for one message, one of them after four tests of its amount.
# expect billing.charge/idempotency: not_proven
topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.amount < 0, then: {return: negative}}
          - {if: input.amount == 0, then: {return: free}}
          - {if: input.amount == 1, then: {return: probe}}
          - {if: input.amount > 9000, then: {return: too_large}}
          - {call: psp, key: [billing, input.order_id], values: {amount: input.amount}}
  shop:
    operations:
      collect:
        subscribe: orders
        steps: {call: psp, key: [shop, input.order_id], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.collect: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
