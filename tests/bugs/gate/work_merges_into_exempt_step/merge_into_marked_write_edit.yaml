# expect exit: 3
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
      inbox: {key: event_id, bookkeeping: true}
      stats: {key: order_id, columns: {views: int, balance: int}, bookkeeping: true}
    operations:
      charge:
        subscribe: orders
        steps:
          - {update: stats, key: input.order_id, set: {views: row.views + 1, balance: row.balance + input.amount}}
          - {call: psp, key: input.event_id, values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
