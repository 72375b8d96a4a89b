# The calls of two operations reach the card network in the opposite order of their commits.
# expect shop.freeze/race_freedom: not_proven
# expect shop.unfreeze/race_freedom: not_proven
externals:
  network: {idempotency: by_key}
services:
  shop:
    tables:
      cards: {key: card_id, columns: {is_frozen: bool, version: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      freeze:
        request: {fields: {request_id: string, card_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [freeze, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: cards, key: input.card_id, set: {is_frozen: true}}
        - {call: network, key: [freeze, input.request_id], values: {card_id: input.card_id, action: freeze}}
      unfreeze:
        request: {fields: {request_id: string, card_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [unfreeze, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: cards, key: input.card_id, set: {is_frozen: false}}
        - {call: network, key: [unfreeze, input.request_id], values: {card_id: input.card_id, action: unfreeze}}
runtime:
  operations:
    shop.freeze: {routing: round_robin}
    shop.unfreeze: {routing: round_robin}
