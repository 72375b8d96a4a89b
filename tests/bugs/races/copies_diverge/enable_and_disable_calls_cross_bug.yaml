# The calls of a freeze and an unfreeze reach the card network in the opposite order of their commits.
# expect cards.set_frozen/race_freedom: not_proven
externals:
  network: {idempotency: by_key}
services:
  cards:
    tables:
      cards:
        key: [card_id]
        columns: {is_frozen: bool}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_frozen:
        request:
          fields: {request_id: string, card_id: string, is_frozen: bool}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: cards
              key: input.card_id
              set: {is_frozen: input.is_frozen}
        - call: network
          key: input.request_id
          values: {card_id: input.card_id, is_frozen: input.is_frozen}
runtime:
  operations:
    cards.set_frozen: {routing: round_robin}
