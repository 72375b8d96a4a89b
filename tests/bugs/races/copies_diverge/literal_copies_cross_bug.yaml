# A freeze and an unfreeze commit in one order, and reach the authorizer in the other.
# expect cards.freeze/race_freedom: not_proven
services:
  cards:
    tables:
      cards:
        key: [card_id]
        columns: {is_frozen: bool}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      freeze:
        request:
          fields: {request_id: string, card_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: cards
              key: input.card_id
              set: {is_frozen: true}
        - call: authorizer.block
          values: {request_id: input.request_id, card_id: input.card_id}
      unfreeze:
        request:
          fields: {request_id: string, card_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: cards
              key: input.card_id
              set: {is_frozen: false}
        - call: authorizer.unblock
          values: {request_id: input.request_id, card_id: input.card_id}
  authorizer:
    tables:
      cards:
        key: [card_id]
        columns: {is_blocked: bool}
        initial: present
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      block:
        request:
          fields: {request_id: string, card_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: cards
            key: input.card_id
            set: {is_blocked: true}
      unblock:
        request:
          fields: {request_id: string, card_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: cards
            key: input.card_id
            set: {is_blocked: false}
runtime:
  operations:
    cards.freeze: {routing: round_robin}
    cards.unfreeze: {routing: round_robin}
    authorizer.block: {routing: round_robin}
    authorizer.unblock: {routing: round_robin}
