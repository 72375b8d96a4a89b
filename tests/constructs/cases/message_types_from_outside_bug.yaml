# expect psp/once_per: disproven
# No operation publishes `recharge`, so it comes from outside, and charges again.
topics:
  commands:
    fields: {command_id: string, order_id: string}
    identity: command_id
    messages: {charge: {}, recharge: {}}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: commands, message: charge, values: {command_id: input.order_id, order_id: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: commands
        steps: {call: psp, key: [input.message, input.order_id]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
