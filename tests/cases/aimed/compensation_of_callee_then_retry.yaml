# The hold is released, and the retry's hold is a repeat that the callee ignores. The booking is
# confirmed without a hold.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key, transient_outcomes: unavailable}
services:
  shop:
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: stock.hold, values: {order_id: input.order_id}, as: hold}
          - {call: psp, key: input.order_id, as: charge}
          - if: charge.outcome == unavailable
            then:
              - {call: stock.release, values: {order_id: input.order_id}, compensates: hold}
              - fail: retry
  stock:
    tables:
      holds: {key: order_id, columns: {is_released: bool}}
    operations:
      hold:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: holds, key: input.order_id, values: {is_released: false}, on_conflict: ignore}
      release:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: holds, key: input.order_id, values: {is_released: true}, on_conflict: update}
