# The resend of a call gets `exists`, which reaches the result through a second table.
# expect orders.place/recoverability: not_proven
externals:
  registry: {idempotency: by_key, once_per: order_id, on_duplicate: exists}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      answers: {key: order_id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
      results: {key: order_id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {lookup: registry, key: input.order_id, as: found}
          - if: exists(found)
            then: {insert: answers, key: input.order_id, values: {is_repeat: false}, on_conflict: ignore}
            else:
              - {call: registry, key: input.order_id, retry: true, as: reply}
              - insert: answers
                key: input.order_id
                values: {is_repeat: reply.outcome == exists}
                on_conflict: ignore
          - {read: answers, key: input.order_id, as: answer}
          - {insert: results, key: input.order_id, values: {is_repeat: answer.is_repeat}, on_conflict: ignore}
          - {read: results, key: input.order_id, as: stored}
          - {if: stored.is_repeat, then: {return: repeated}}
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: stock.hold, values: {order_id: input.order_id}, as: hold}
          - {if: hold.outcome == ok, then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    stock.hold: {routing: round_robin}
    orders.place: {routing: round_robin}
