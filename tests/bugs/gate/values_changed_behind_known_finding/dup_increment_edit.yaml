# expect exit: 3
# without rollout: 3
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice]}, identity: event_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      accounts: {key: order_id, columns: {balance: int, price: int, views: int}, initial: present}
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [{update: accounts, key: input.order_id, set: {views: row.views + 1}}, {return: ok}]}
          - {update: accounts, key: input.event_id, set: {balance: row.balance - row.price}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
