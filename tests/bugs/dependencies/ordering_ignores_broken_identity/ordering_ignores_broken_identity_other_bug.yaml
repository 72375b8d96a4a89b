# Two surcharges of one order have one identity. Both read the total, and one is lost.
# expect billing.add/race_freedom: not_proven
# expected failure: `ordering` and `race_freedom` rely on identities that a sender of the model breaks
topics:
  changes: {fields: {order_id: string, amount: int}, identity: order_id}
services:
  shop:
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string, amount: int}, identity: request_id}
        steps: {publish: changes, values: {order_id: input.order_id, amount: input.amount}}
  billing:
    tables:
      totals: {key: order_id, columns: {amount: int}, initial: present}
    operations:
      add:
        subscribe: changes
        steps:
          - {read: totals, key: input.order_id, as: total}
          - {update: totals, key: input.order_id, set: {amount: total.amount + input.amount}}
