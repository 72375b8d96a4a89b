# A timer fires after a deadline of unknown length, and charges under the key of the first charge, which can have expired.
# expect sale/invariants: proven
topics:
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: psp}
services:
  web:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  support:
    operations:
      resend: {request: {fields: {ticket_id: string, order_id: string}, identity: ticket_id}, requires: {idempotency: {key: order_id}}, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
runtime:
  operations:
    web.place: {retry_window: 1h}
    support.resend: {retry_window: 1h}
    billing.pay: {delivery: at_least_once, retry_window: 1h}
