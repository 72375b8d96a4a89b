# The old and the new service both handle one event. Each records a payout with a generated identifier and pays it.
# expect old.on_paid/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
topics:
  paid: {fields: {order_id: string, amount: int}, identity: [order_id]}
services:
  orders:
    operations:
      pay:
        request: {fields: {order_id: string, amount: int}, identity: [order_id]}
        steps:
        - {publish: paid, values: {order_id: input.order_id, amount: input.amount}}
  old:
    tables:
      payouts: {key: [order_id], columns: {payout_id: string}, initial: absent}
    operations:
      on_paid:
        subscribe: paid
        steps:
        - {insert: payouts, key: input.order_id, values: {payout_id: fresh()}, on_conflict: ignore}
        - {read: payouts, key: input.order_id, as: payout}
        - {call: bank, key: payout.payout_id, values: {order_id: input.order_id, amount: input.amount}}
  new:
    tables:
      payouts: {key: [order_id], columns: {payout_id: string}, initial: absent}
    operations:
      on_paid:
        subscribe: paid
        steps:
        - {insert: payouts, key: input.order_id, values: {payout_id: fresh()}, on_conflict: ignore}
        - {read: payouts, key: input.order_id, as: payout}
        - {call: bank, key: payout.payout_id, values: {order_id: input.order_id, amount: input.amount}}
runtime:
  operations:
    orders.pay: {routing: round_robin}
    old.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    new.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
