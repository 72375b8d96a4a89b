# expect exit: 3
# expect exit: 3
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice]}, identity: event_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      accounts: {key: order_id, columns: {balance: int}, initial: present, invariant: row.balance >= 0}
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [transaction: [{insert: inbox, key: input.event_id, on_conflict: ignore, as: first}, {if: first, then: [{update: accounts, key: input.order_id, set: {balance: row.balance - 1}}]}], {return: ok}]}
          - transaction: [{insert: inbox, key: input.event_id, on_conflict: ignore, as: first}, {if: first, then: [{update: accounts, key: input.order_id, set: {balance: row.balance + input.amount}}]}]
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
