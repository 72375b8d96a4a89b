# The handler of an error takes the row that it finds for its own.
# expect orders.place/recoverability: proven
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      holds: {key: order_id, initial: absent}
      answers: {key: order_id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
      results: {key: order_id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - insert: holds
            key: input.order_id
            on_conflict: ignore
            on_error:
              - {read: holds, key: input.order_id, as: held}
              - {if: not exists(held), then: {fail: retry_later}}
              - {insert: answers, key: input.order_id, values: {is_repeat: false}, on_conflict: ignore}
          - {insert: answers, key: input.order_id, values: {is_repeat: false}, on_conflict: ignore}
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
