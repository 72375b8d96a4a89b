# A second payment is credited, and its input is lost after one crash.
# expect overpayment/invariants: not_proven
topics:
  payments: {fields: {payment_id: string, order_id: string}, identity: payment_id}
externals:
  psp: {idempotency: by_key}
flows:
  overpayment:
    key: payment_id
    counters: [credited, returned]
    final_state: row.credited == row.returned
    covers: psp
services:
  billing:
    tables:
      orders: {key: order_id, columns: {payment_id: string}, initial: absent}
      credits: {key: payment_id, initial: absent}
    operations:
      record:
        subscribe: payments
        steps:
          - {insert: orders, key: input.order_id, values: {payment_id: input.payment_id}, on_conflict: ignore}
          - {read: orders, key: input.order_id, as: order}
          - if: order.payment_id != input.payment_id
            then:
              - {insert: credits, key: input.payment_id, on_conflict: ignore, counts: {overpayment.credited: input.payment_id}}
              - {call: psp, key: input.payment_id, counts: {overpayment.returned: input.payment_id}}
