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
      trucks: {key: order_id, columns: {free: int}, initial: present, invariant: row.free >= 0}
    operations:
      charge:
        subscribe: orders
        steps:
          - transaction: [{insert: inbox, key: input.event_id, on_conflict: ignore, as: first}, {if: first and input.kind == card, then: {update: trucks, key: input.order_id, where: row.free > 0, set: {free: row.free - 1}}}, {if: first and input.kind == invoice, then: {update: trucks, key: input.order_id, set: {free: row.free + 1}}}]
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
