# Two refunds of one order take different locks.
# The labels are model-labelled.
# expect sale/invariants: disproven
flows:
  sale: {key: order_id, counters: [paid, refunded], invariant: row.refunded <= row.paid}
services:
  orders:
    tables:
      entries: {key: [order_id, id], columns: {amount: int}, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string, id: string, amount: {int: {min: 1}}}, identity: id}
        steps: {insert: entries, key: [input.order_id, input.id], values: {amount: input.amount}, on_conflict: ignore, counts: {sale.paid: {key: input.order_id, amount: input.amount}}}
      refund:
        request: {fields: {order_id: string, id: string, amount: {int: {min: 1}}}, identity: id}
        steps:
          - lock: order
            key: input.id
            lifetime: session
            steps:
              - {read: entries, prefix: input.order_id, sum: row.amount, as: total}
              - {if: total.sum < input.amount, then: {return: refused}}
              - {insert: entries, key: [input.order_id, input.id], values: {amount: 0 - input.amount}, on_conflict: ignore, counts: {sale.refunded: {key: input.order_id, amount: input.amount}}}
runtime: {operations: {orders.refund: {routing: round_robin}}}
