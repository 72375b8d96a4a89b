# An order's amount is edited between its charge and its refund, so the refund exceeds the charge.
# expect sale/invariants: disproven
topics:
  refunds: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, refunded], invariant: row.refunded <= row.charged, covers: psp}
services:
  orders:
    tables: {orders: {key: order_id, columns: {amount: int, charged: int}, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
        steps:
          - {call: psp, key: [charge, input.order_id], counts: {sale.charged: {key: input.order_id, amount: input.amount}}}
          - {insert: orders, key: input.order_id, values: {amount: input.amount, charged: input.amount}, on_conflict: ignore}
      edit:
        request: {fields: {request_id: string, order_id: string, amount: {int: {min: 1}}}, identity: request_id}
        steps: [{update: orders, key: input.order_id, set: {amount: input.amount}}]
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: current}
          - {if: exists(current), then: [{publish: refunds, values: {order_id: input.order_id, amount: current.amount}}]}
  gateway:
    operations:
      send: {subscribe: refunds, steps: [{call: psp, key: [refund, input.order_id], counts: {sale.refunded: {key: input.order_id, amount: input.amount}}}]}
runtime:
  operations:
    gateway.send: {delivery: at_least_once}
