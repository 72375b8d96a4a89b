# Another service takes the key of a callee that the cut removes, so the charge never runs.
# expect sale/invariants: not_proven
topics:
  placed: {fields: {order_id: string, email: string, phone: string}, identity: order_id}
externals:
  mail: {idempotency: by_key, once_per: step, on_mismatch: fail}
  psp: {idempotency: by_key, once_per: step}
flows:
  sale: {key: order_id, counters: [ordered, charged], final_state: row.ordered == row.charged}
services:
  billing:
    operations:
      pay:
        subscribe: placed
        counts: {sale.ordered: input.order_id}
        steps:
          - {call: mailer.send, values: {order_id: input.order_id, email: input.email}}
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
  mailer:
    operations:
      send:
        request: {fields: {order_id: string, email: string}, identity: order_id}
        steps: [{call: mail, key: input.order_id, values: {to: input.order_id}}]
  notices:
    operations:
      text:
        subscribe: placed
        steps: [{call: mail, key: input.order_id, values: {to: input.phone}}]
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    notices.text: {delivery: at_least_once}
