# Partial refunds must not exceed the charge; the bug tests the rest in a separate read.
# expect money/invariants: disproven
topics:
  refunds: {fields: {refund_id: string, order_id: string, amount: int}, identity: refund_id}
externals:
  psp: {idempotency: by_key}
flows:
  money: {key: order_id, counters: [charged, refunded], invariant: row.refunded <= row.charged, covers: psp}
services:
  payments:
    tables:
      payments: {key: order_id, columns: {rest: int}, initial: absent}
      inbox: {key: refund_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
        steps:
          - {call: psp, key: [charge, input.order_id], counts: {money.charged: {key: input.order_id, amount: input.amount}}}
          - {insert: payments, key: input.order_id, values: {rest: input.amount}, on_conflict: ignore}
      refund:
        request: {fields: {refund_id: string, order_id: string, amount: {int: {min: 1}}}, identity: refund_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.refund_id, on_conflict: ignore, as: first}
              - {read: payments, key: input.order_id, as: payment}
              - if: first and exists(payment) and payment.rest >= input.amount
                then:
                  - {update: payments, key: input.order_id, set: {rest: row.rest - input.amount}}
                  - {publish: refunds, outbox: events, values: {refund_id: input.refund_id, order_id: input.order_id, amount: input.amount}}
  gateway:
    operations:
      send: {subscribe: refunds, steps: [{call: psp, key: [refund, input.refund_id], counts: {money.refunded: {key: input.order_id, amount: input.amount}}}]}
runtime:
  operations:
    gateway.send: {delivery: at_least_once}
