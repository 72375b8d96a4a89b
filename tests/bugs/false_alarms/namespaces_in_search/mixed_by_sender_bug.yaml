# A sender gives a return the id of its order.
# The labels are model-labelled.
# expect ledger.debit/idempotency: not_proven
topics:
  orders: {fields: {order_id: {namespace: orders}}, identity: order_id}
  returns: {fields: {return_id: {namespace: returns}}, identity: return_id}
services:
  shop:
    operations:
      buy:
        request: {fields: {order_id: {namespace: orders}}, identity: order_id}
        steps: {publish: orders, values: {order_id: input.order_id}}
      give_back:
        request: {fields: {id: {namespace: orders}}, identity: id}
        steps: {publish: returns, values: {return_id: input.id}}
  ledger:
    tables:
      entries: {key: reference, columns: {kind: [debit, credit]}, initial: absent}
    operations:
      debit: {subscribe: orders, steps: {insert: entries, key: input.order_id, values: {kind: debit}, on_conflict: update}}
      credit: {subscribe: returns, steps: {insert: entries, key: input.return_id, values: {kind: credit}, on_conflict: update}}
runtime: {operations: {ledger.debit: {delivery: at_least_once}, ledger.credit: {delivery: at_least_once}}}
