# Two services send the provider the suffixes 1 and "1".
# The labels are model-labelled.
# expect refunds.refund/recoverability: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [input.order_id, 1], values: {action: charge}}
  refunds:
    operations:
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [input.order_id, "'1'"], values: {action: refund}}
