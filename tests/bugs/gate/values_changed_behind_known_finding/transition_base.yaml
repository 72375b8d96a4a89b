topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice]}, identity: event_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      orders_t: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: present, transitions: {status: {new: [paid, cancelled], paid: [cancelled]}}}
      inbox: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [transaction: [{insert: inbox, key: input.event_id, on_conflict: ignore, as: first}, {if: first, then: [{update: orders_t, key: input.order_id, set: {status: paid}}]}], {return: ok}]}
          - transaction: [{insert: inbox, key: input.event_id, on_conflict: ignore, as: first}, {if: first, then: [{update: orders_t, key: input.order_id, set: {status: cancelled}}]}]
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
