# The control for: a `once_per` has the name `applied`.
# expect psp/once_per: disproven
topics:
  t: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: credited}
services:
  s:
    operations:
      a:
        subscribe: t
        steps: [{call: psp, key: fresh(), values: {credited: input.order_id}}]
runtime:
  operations:
    s.a: {delivery: at_least_once}
