# An order id never equals a return id.
# The labels are model-labelled.
# expect ledger.debit/idempotency: proven
topics:
  orders: {fields: {order_id: {namespace: orders}}, identity: order_id}
  returns: {fields: {return_id: {namespace: returns}}, identity: return_id}
services:
  ledger:
    tables:
      entries: {key: reference, columns: {kind: [debit, credit]}, initial: absent}
    operations:
      debit: {subscribe: orders, steps: {insert: entries, key: input.order_id, values: {kind: debit}, on_conflict: update}}
      credit: {subscribe: returns, steps: {insert: entries, key: input.return_id, values: {kind: credit}, on_conflict: update}}
runtime: {operations: {ledger.debit: {delivery: at_least_once}, ledger.credit: {delivery: at_least_once}}}
