# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {event_id: string, order_id: string, amount: int, kind: [card, invoice]}, identity: event_id}
  shipments: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
    operations:
      charge:
        subscribe: orders
        steps:
          - {if: input.kind == invoice, then: [{call: psp, key: [invoice, input.order_id], values: {amount: input.amount}}, {return: ok}]}
          - {call: psp, key: [deposit, input.event_id], values: {amount: 1}}
          - {call: psp, key: [deposit, input.event_id], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
