# A second key is used only once a counter has passed a limit that is no literal beside it.
# expect psp/once_per: not_proven
topics:
  uses: {fields: {request_id: string, order_id: string, number: int}, identity: request_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  cards:
    tables:
      cards: {key: card_id, columns: {uses: int}, initial: {uses: 0}}
      seen: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      use:
        request: {fields: {request_id: string, order_id: string, card_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: seen, key: input.request_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: cards, key: input.card_id, set: {uses: row.uses + 1}}
                  - {read: cards, key: input.card_id, as: card}
                  - {publish: uses, outbox: o, values: {request_id: input.request_id, order_id: input.order_id, number: card.uses}}
  billing:
    operations:
      charge:
        subscribe: uses
        steps:
          - {if: input.number > 5, then: {let: {route: backup}}, else: {let: {route: main}}}
          - {call: psp, key: [route, input.order_id]}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
