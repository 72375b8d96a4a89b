# The same with one type.
# The labels are model-labelled.
# expect billing.refund/recoverability: not_proven
topics:
  a: {fields: {order_id: string}, identity: order_id}
  b: {fields: {refund_id: string}, identity: refund_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge: {subscribe: a, steps: {call: psp, key: input.order_id, values: {action: charge}}}
      refund: {subscribe: b, steps: {call: psp, key: input.refund_id, values: {action: refund}}}
runtime: {operations: {billing.charge: {delivery: at_least_once}, billing.refund: {delivery: at_least_once}}}
