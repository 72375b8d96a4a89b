# The refund reuses the key of the charge.
# expect returns.refund/recoverability: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
  returned:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    operations:
      charge:
        subscribe: placed
        steps:
        - call: psp
          key: input.order_id
          values: {action: charge}
  returns:
    operations:
      refund:
        subscribe: returned
        steps:
        - call: psp
          key: input.order_id
          values: {action: refund}
runtime:
  operations:
    app.charge: {delivery: at_least_once, routing: round_robin}
    returns.refund: {delivery: at_least_once, routing: round_robin}
