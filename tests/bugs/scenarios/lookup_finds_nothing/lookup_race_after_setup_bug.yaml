# Two refunds race on a charge that a setup input made.
# expect d.refund/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  d:
    tables:
      s: {key: id, columns: {refunded: int}}
      paid: {key: id, initial: absent}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
          - {insert: paid, key: input.order_id, on_conflict: ignore}
      refund:
        request: {fields: {refund_id: string, order_id: string, amount: int}, identity: refund_id}
        requires: {idempotency: false}
        steps:
          - {lookup: psp, key: input.order_id, as: c}
          - {if: not exists(c), then: {return: none}}
          - {read: s, key: input.order_id, as: r}
          - {if: exists(r), then: {update: s, key: input.order_id, set: {refunded: r.refunded + input.amount}}}
