# Each hold is deleted before its amount is refunded.
# expect shop.release/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      holds: {key: hold_id, columns: {amount: int}, initial: present}
    operations:
      release:
        request: {fields: {order_id: string, holds: {list_of: unique}}, identity: order_id}
        steps:
          - for_each: input.holds
            as: hold_id
            steps:
              - {read: holds, key: hold_id, as: hold}
              - {update: holds, key: hold_id, set: {amount: 0}}
              - {call: psp, key: hold_id, values: {amount: hold.amount}}
