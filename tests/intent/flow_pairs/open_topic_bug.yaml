# The model's publisher sends one event for an order, but a legacy job also publishes; the bug keys by event.
# expect psp/once_per: disproven
topics:
  charges: {fields: {event_id: string, order_id: string}, identity: event_id, open: true}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{publish: charges, values: {event_id: input.order_id, order_id: input.order_id}}]
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.event_id}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
