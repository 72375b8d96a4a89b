# A correct design: the amount is at least 1, so the callee never answers `invalid`.
# expect shop.place/recoverability: not_disproven
# expected failure: A caller that asks its callee until it is done is disproven, because the must semantics always replays the first answer
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
        steps:
          - {call: billing.charge, values: {order_id: input.order_id, amount: input.amount}, as: charge}
          - {if: charge.outcome == ok, then: {call: carrier, key: input.order_id, required: true}}
  billing:
    operations:
      charge:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps:
          - {if: input.amount <= 0, then: {return: invalid, rejected: true}}
          - {call: psp, key: input.order_id, values: {amount: input.amount}}
