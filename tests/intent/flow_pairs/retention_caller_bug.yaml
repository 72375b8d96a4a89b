# A nightly job calls a billing request again and again; keys last 24h.
# expect psp/once_per: disproven
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{call: billing.pay, values: {order_id: input.order_id}}]
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{call: psp, key: input.order_id}]
runtime:
  operations:
    orders.place: {retry_window: 7d}
    billing.pay: {retry_window: 2h}
