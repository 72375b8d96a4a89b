# From the tenth use, it rejects after its work.
# expect billing.pay/recoverability: not_proven
externals:
  psp: {idempotency: none, once_per: step}
services:
  billing:
    tables:
      cards: {key: card_id, columns: {uses: int}, initial: {uses: 0}}
      seen: {key: request_id, columns: {number: int}, initial: absent}
    operations:
      pay:
        request: {fields: {request_id: string, card_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: seen, key: input.request_id, values: {number: 0}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: cards, key: input.card_id, set: {uses: row.uses + 1}}
                  - {read: cards, key: input.card_id, as: card}
                  - {update: seen, key: input.request_id, set: {number: card.uses}}
          - {read: seen, key: input.request_id, as: found}
          - {if: found.number >= 10, then: {return: refused, rejected: true}}
