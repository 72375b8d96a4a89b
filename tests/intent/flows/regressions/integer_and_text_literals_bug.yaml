# Installment 1 and installment "1" are one effect.
# The labels are model-labelled.
# expect psp/once_per: not_proven
externals:
  psp: {idempotency: by_key, once_per: [order_id, installment]}
services:
  web:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [web, input.order_id], values: {installment: 1}}
  batch:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [batch, input.order_id], values: {installment: "'1'"}}
