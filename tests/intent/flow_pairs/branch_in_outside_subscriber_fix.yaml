# A row is upserted by the payer itself, but a flag that an admin sets in a second table opens a second path.
# expect psp/once_per: proven
topics:
  placed: {fields: {order_id: string, customer_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables: {cards: {key: customer_id, columns: {card: string}, initial: absent}, choices: {key: order_id, columns: {card: string}, initial: absent}}
    operations:
      save_card: {request: {fields: {request_id: string, customer_id: string, card: string}, identity: request_id}, steps: [{insert: cards, key: input.customer_id, values: {card: input.card}, on_conflict: update}]}
      pay:
        subscribe: placed
        steps:
          - {read: cards, key: input.customer_id, as: saved}
          - {if: not exists(saved), then: [{fail: no_card}]}
          - {insert: choices, key: input.order_id, values: {card: saved.card}, on_conflict: ignore}
          - {read: choices, key: input.order_id, as: chosen}
          - {call: psp, key: [input.order_id, chosen.card]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}

