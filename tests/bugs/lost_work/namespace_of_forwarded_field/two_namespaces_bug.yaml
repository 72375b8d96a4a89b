# A service forwards an order's identifier into fields of two namespaces, which then meet in one key.
# expect billing.refund/recoverability: not_proven
topics:
  paid: {fields: {id: {namespace: orders}}, identity: id}
  returned: {fields: {id: {namespace: orders}}, identity: id}
  captures: {fields: {id: {namespace: captures}}, identity: id}
  refunds: {fields: {id: {namespace: refunds}}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  orders:
    operations:
      on_paid: {subscribe: paid, steps: {publish: captures, values: {id: input.id}}}
      on_returned: {subscribe: returned, steps: {publish: refunds, values: {id: input.id}}}
  billing:
    operations:
      capture: {subscribe: captures, steps: {call: psp, key: input.id, values: {action: capture}}}
      refund: {subscribe: refunds, steps: {call: psp, key: input.id, values: {action: refund}}}
runtime:
  operations:
    orders.on_paid: {routing: round_robin, delivery: at_least_once}
    orders.on_returned: {routing: round_robin, delivery: at_least_once}
    billing.capture: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
