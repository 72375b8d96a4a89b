# The call has a version, by which the card network orders the settings.
# expect shop.set_frozen/race_freedom: proven
externals:
  network: {idempotency: by_key}
services:
  shop:
    tables:
      cards: {key: card_id, columns: {is_frozen: bool, version: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      set_frozen:
        request: {fields: {request_id: string, card_id: string, is_frozen: bool}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [set_frozen, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: cards, key: input.card_id, set: {is_frozen: input.is_frozen, version: row.version + 1}}
            - {read: cards, key: input.card_id, as: card}
            - {call: network, key: input.request_id, values: {card_id: input.card_id, is_frozen: input.is_frozen, version: card.version}}
runtime:
  operations:
    shop.set_frozen: {routing: round_robin}
