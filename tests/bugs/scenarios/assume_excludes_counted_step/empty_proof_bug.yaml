# Each attempt charges under a new key. The `assume` discards every execution with a charge, so the proof is empty.
# expect order/invariants: not_proven
externals:
  psp: {idempotency: by_key}
flows:
  order:
    key: order_id
    counters: charged
    invariant: row.charged <= 1
    assume: {invariant: row.charged == 0}
    covers: psp
services:
  shop:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: fresh(), counts: {order.charged: input.order_id}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
