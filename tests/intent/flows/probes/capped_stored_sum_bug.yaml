# An `if` caps the amount, so the stored sum passes its limit only after more roots than the bound.
# expect psp/once_per: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      usage: {key: user_id, columns: {used: int}, initial: {used: [0]}}
      seen: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      buy:
        request: {fields: {order_id: string, user_id: string, is_member: bool, count: {int: {min: 1}}}, identity: order_id}
        steps:
          - if: input.count > 2
            then: {return: too_many, rejected: true}
          - {read: usage, key: input.user_id, as: u}
          - if: input.is_member and u.used < 20
            then:
              - {call: psp, key: [input.order_id, discount]}
            else:
              - {call: psp, key: [input.order_id, full]}
          - transaction:
              - {insert: seen, key: input.order_id, on_conflict: ignore, as: first}
              - if: first
                then: {update: usage, key: input.user_id, set: {used: row.used + input.count}}
