# Three refunds exceed the capture, since the guard stores the latest amount and not the sum. The
# flow accepts only `unfinished-row`.
# expect sale/invariants: disproven
externals:
  psp: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [captured, refunded, notified]
    invariant: row.refunded <= row.captured
    final_state: row.notified == 1
    covers: psp
    accept: [{kind: unfinished-row, reason: Notices are sent by hand.}]
services:
  billing:
    tables:
      payments: {key: order_id, columns: {refunded: int, total: int}, initial: absent}
      inbox: {key: refund_id, bookkeeping: true, initial: absent}
    operations:
      capture:
        request: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
        steps:
          - {call: psp, key: [capture, input.order_id], counts: {sale.captured: {key: input.order_id, amount: input.amount}}}
          - {insert: payments, key: input.order_id, values: {refunded: 0, total: input.amount}, on_conflict: ignore}
      request_refund:
        request: {fields: {refund_id: string, order_id: string, amount: {int: {min: 1}}}, identity: refund_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.refund_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: payments, key: input.order_id, where: row.refunded + input.amount <= row.total, set: {refunded: input.amount}, as: is_granted}
              - if: is_granted
                then: {publish: refunds, outbox: events, values: {refund_id: input.refund_id, order_id: input.order_id, amount: input.amount}}
  payouts:
    operations:
      refund:
        subscribe: refunds
        steps:
          - {call: psp, key: [refund, input.refund_id], counts: {sale.refunded: {key: input.order_id, amount: input.amount}}}
topics:
  refunds: {fields: {refund_id: string, order_id: string, amount: {int: {min: 1}}}, identity: refund_id}
runtime:
  operations:
    payouts.refund: {delivery: at_least_once}
