# A payment event sets up the row; a customer and support each refund without a common guard.
# expect sale/invariants: proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, refunded], invariant: row.refunded <= row.charged, covers: psp}
x-steps: &paid [{insert: payments, key: input.order_id, on_conflict: ignore}]
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: [charge, input.order_id], counts: {sale.charged: input.order_id}}
          - {publish: paid, values: {order_id: input.order_id}}
  returns:
    tables: {payments: {key: order_id, initial: absent}}
    operations:
      record: {subscribe: paid, steps: *paid}
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: exists(payment), then: [{call: psp, key: [refund, input.order_id], counts: {sale.refunded: input.order_id}}]}
  support:
    tables: {payments: {key: order_id, initial: absent}}
    operations:
      record: {subscribe: paid, steps: *paid}
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: exists(payment), then: [{call: psp, key: [refund, input.order_id], counts: {sale.refunded: input.order_id}}]}
runtime:
  operations:
    returns.record: {delivery: at_least_once}
    support.record: {delivery: at_least_once}
