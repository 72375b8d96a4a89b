# The caller passes its request identifier on, and the callee finds the caller's row.
# expect shop.reserve/recoverability: not_proven
services:
  shop:
    tables:
      requests: {key: request_id, initial: absent, bookkeeping: true}
      orders: {key: request_id, initial: absent}
      reservations: {key: request_id, initial: absent}
    operations:
      place:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: orders, key: input.request_id}}
          - {call: shop.reserve, values: {request_id: input.request_id}}
      reserve:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: reservations, key: input.request_id}}
