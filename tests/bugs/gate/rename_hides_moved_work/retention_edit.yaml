# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice, voucher]}, identity: event_id}
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: none}
services:
  billing:
    tables:
      accounts: {key: order_id, columns: {balance: int}, initial: present}
      inbox2: {key: event_id, bookkeeping: true}
      inbox_v2: {key: event_id, bookkeeping: true, retention: 1h}
    operations:
      charge:
        subscribe: orders
        steps:
          - {read: inbox_v2, key: input.event_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - transaction: [{insert: inbox2, key: input.event_id, on_conflict: ignore, as: first}, {if: first, then: {update: accounts, key: input.order_id, set: {balance: row.balance + input.amount}}}]
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin, retry_window: 4d}
