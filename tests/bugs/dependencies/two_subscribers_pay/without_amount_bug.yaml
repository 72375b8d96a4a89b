# Two services send one order to a provider, keyed by the order and by the event.
# expect billing.charge/idempotency: not_proven
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {call: psp, key: input.order_id, values: {order_id: input.order_id}}
  shop:
    operations:
      collect:
        subscribe: orders
        steps: {call: psp, key: input.event_id, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.collect: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
