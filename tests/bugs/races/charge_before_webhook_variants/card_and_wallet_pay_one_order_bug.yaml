# Two requests test that the order is open and charge two providers. A webhook marks it paid.
# expect shop.pay_card/race_freedom: not_proven
externals:
  cards: {idempotency: by_key}
  paypal: {idempotency: by_key}
topics:
  webhooks: {fields: {order_id: string}, identity: [order_id]}
services:
  shop:
    tables:
      orders: {key: [order_id], columns: {status: [open, card, wallet, paid]}, initial: present}
    operations:
      pay_card:
        request: {fields: {order_id: string}, identity: [order_id]}
        steps:
        - {read: orders, key: input.order_id, as: order}
        - {if: order.status == open, then: [{call: cards, key: input.order_id}]}
      pay_wallet:
        request: {fields: {order_id: string}, identity: [order_id]}
        steps:
        - {read: orders, key: input.order_id, as: order}
        - {if: order.status == open, then: [{call: paypal, key: input.order_id}]}
      on_paid:
        subscribe: webhooks
        steps:
        - {update: orders, key: input.order_id, set: {status: paid}}
runtime:
  operations:
    shop.pay_card: {routing: round_robin}
    shop.pay_wallet: {routing: round_robin}
    shop.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
