# Each refund is recorded, and an equal second one of an order is not paid. No value is named like money.
# expect shop.refund/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      refunds: {key: refund_id, initial: absent}
    operations:
      refund:
        request: {fields: {refund_id: string, order_id: string, sum: int}, identity: refund_id}
        steps:
          - {call: psp, key: [input.order_id, input.sum], values: {sum: input.sum}}
          - {insert: refunds, key: input.refund_id, on_conflict: ignore}
