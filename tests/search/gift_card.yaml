# Requests with different amounts race on one balance, at the bounds 4, 4, 3, 2.
externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined, transient_outcomes: unavailable}
services:
  tender:
    tables:
      cards: {key: card_id, columns: {value: int}, initial: present, invariant: row.value >= 0}
      tenders: {key: order_id, columns: {card_part: int, status: [open, paid, void]}, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string, card_id: string, total: {int: {min: 1}}}, identity: order_id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {read: cards, key: input.card_id, for_update: true, as: card}
              - if: card.value >= input.total
                then:
                  - {insert: tenders, key: input.order_id, values: {card_part: input.total, status: paid}, on_conflict: ignore, as: is_whole}
                  - {if: is_whole, then: {update: cards, key: input.card_id, set: {value: card.value - input.total}}}
                else:
                  - {insert: tenders, key: input.order_id, values: {card_part: card.value, status: open}, on_conflict: ignore, as: is_split}
                  - {if: is_split, then: {update: cards, key: input.card_id, set: {value: 0}}}
          - {read: tenders, key: input.order_id, as: tender}
          - {if: tender.status == paid, then: {return: ok}}
          - {call: psp, key: input.order_id, values: {amount: input.total - tender.card_part}, as: charge}
          - {if: charge.outcome == unavailable, then: {fail: later}}
          - if: charge.outcome == ok
            then:
              - {update: tenders, key: input.order_id, where: row.status == open, set: {status: paid}}
              - return: ok
          - transaction:
              - {update: tenders, key: input.order_id, where: row.status == open, set: {status: void}, as: is_void}
              - {if: is_void, then: {update: cards, key: input.card_id, set: {value: row.value + tender.card_part}}}
          - return: declined
runtime:
  operations:
    tender.pay: {routing: round_robin}
  services:
    tender: {lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
