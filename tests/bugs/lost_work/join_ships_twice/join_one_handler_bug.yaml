# One handler gets both halves, and ships under the key of the event.
# expect shop.join/idempotency: not_proven
topics:
  halves: {fields: {order_id: string, kind: [paid, packed]}, identity: [order_id, kind]}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      parts: {key: order_id, columns: {is_paid: bool, is_packed: bool}, initial: {is_paid: false, is_packed: false}}
    operations:
      join:
        subscribe: halves
        steps:
          - transaction:
              - if: input.kind == paid
                then: {update: parts, key: input.order_id, set: {is_paid: true}}
                else: {update: parts, key: input.order_id, set: {is_packed: true}}
              - {read: parts, key: input.order_id, as: part}
          - {if: part.is_paid and part.is_packed, then: {call: carrier, key: [input.order_id, input.kind]}}
runtime:
  operations:
    shop.join: {delivery: at_least_once, early_inputs: excluded}
