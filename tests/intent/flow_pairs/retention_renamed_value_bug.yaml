# Keys expire, and two invoices of one order, days apart, send the order as key.
# expect psp/once_per: disproven
topics:
  invoices: {fields: {order_id: string, parent_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  billing:
    operations:
      pay: {subscribe: invoices, steps: [{call: psp, key: input.parent_id, values: {order_id: input.parent_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once, retry_window: 1h}
