# As w1, with separate operations that create and change the card.
# expect psp/once_per: proven
topics:
  placed: {fields: {order_id: string, customer_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables: {cards: {key: customer_id, columns: {card: string}, initial: absent}}
    operations:
      add_card:
        request: {fields: {customer_id: string, card: string}, identity: customer_id}
        steps: [{insert: cards, key: input.customer_id, values: {card: input.card}, on_conflict: ignore}]
      change_card:
        request: {fields: {request_id: string, customer_id: string, card: string}, identity: request_id}
        steps: [{update: cards, key: input.customer_id, set: {card: input.card}}]
      pay:
        subscribe: placed
        steps:
          - {read: cards, key: input.customer_id, as: saved}
          - {if: not exists(saved), then: [{fail: no_card}]}
          - {call: psp, key: [input.order_id]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
