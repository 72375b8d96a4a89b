# The control for: a second key is used only once a counter has passed a limit that is no literal beside it.
# expect psp/once_per: disproven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      cards: {key: card_id, columns: {uses: int, max_uses: int}, initial: {uses: 0, max_uses: 1}}
      seen: {key: request_id, columns: {route: [main, backup]}, initial: absent}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, card_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: seen, key: input.request_id, values: {route: main}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: cards, key: input.card_id, where: row.uses < row.max_uses, set: {uses: row.uses + 1}, as: has_room}
                  - {if: not has_room, then: {update: seen, key: input.request_id, set: {route: backup}}}
          - {read: seen, key: input.request_id, as: found}
          - {call: psp, key: [found.route, input.order_id]}
