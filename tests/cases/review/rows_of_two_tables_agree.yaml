# A receipt beside an unpaid order would make `pay` fail for ever, but no inputs produce those rows.
# expect shop.pay/recoverability: proven
topics:
  payments: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
      receipts: {key: order_id, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      pay:
        subscribe: payments
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}, as: is_paid}
              - {if: is_paid, then: {insert: receipts, key: input.order_id}}
runtime: {operations: {shop.pay: {delivery: at_least_once, early_inputs: excluded}}}
