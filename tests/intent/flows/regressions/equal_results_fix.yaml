# The control for: the result of a call equals that of another external, or a stored value.
# expect vouchers/once_per: proven
topics:
  card_orders: {fields: {order_id: string}, identity: order_id}
  wallet_orders: {fields: {order_id: string}, identity: order_id}
externals:
  cards: {idempotency: by_key, once_per: order_id}
  wallets: {idempotency: by_key, once_per: order_id}
  vouchers: {idempotency: by_key, once_per: email}
services:
  billing:
    operations:
      by_card:
        subscribe: card_orders
        steps:
          - {call: cards, key: input.order_id, as: payment}
          - {call: vouchers, key: payment.email, values: {email: payment.email}}
      by_wallet:
        subscribe: wallet_orders
        steps:
          - {call: wallets, key: input.order_id, as: payment}
          - {call: vouchers, key: payment.email, values: {email: payment.email}}
runtime:
  operations:
    billing.by_card: {delivery: at_least_once}
    billing.by_wallet: {delivery: at_least_once}
