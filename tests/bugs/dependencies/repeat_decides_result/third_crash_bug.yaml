# Only after three crashes does an attempt store that it is a repeat.
# expect orders.place/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      holds: {key: order_id, initial: absent}
      marks: {key: [order_id, attempt], initial: absent, bookkeeping: true}
      results: {key: order_id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: holds, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {insert: marks, key: [input.order_id, second], on_conflict: ignore, as: is_second}
          - if: is_second == false
            then: {insert: marks, key: [input.order_id, third], on_conflict: ignore, as: is_third}
          - {insert: results, key: input.order_id, values: {is_repeat: is_third == false}, on_conflict: ignore}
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
