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
      accounts: {key: order_id, columns: {balance: int, price: int, views: int}, initial: present}
      done: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [{update: accounts, key: input.order_id, set: {views: row.views + 1}}, {return: ok}]}
          - transaction: [{read: accounts, key: input.order_id, for_update: true}, {read: done, key: input.event_id, as: seen}, {if: not exists(seen), then: [{update: accounts, key: input.order_id, set: {balance: row.balance - input.amount}}, {if: input.amount > 100, then: {insert: done, key: input.event_id, on_conflict: ignore}}]}]
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
