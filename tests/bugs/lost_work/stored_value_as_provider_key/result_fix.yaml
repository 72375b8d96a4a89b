# A literal separates the key of the refund from that of the capture.
# expect billing.refund/recoverability: proven
topics:
  captures: {fields: {payment_id: string}, identity: payment_id}
  returns: {fields: {return_id: string}, identity: return_id}
externals:
  psp: {idempotency: by_key, once_per: step}
  shop: {idempotency: read_only, unique_results: payment_id}
services:
  billing:
    operations:
      capture:
        subscribe: captures
        steps: {call: psp, key: [capture, input.payment_id], values: {action: capture}}
      refund:
        subscribe: returns
        steps:
          - {call: shop, key: input.return_id, as: found}
          - {call: psp, key: [refund, found.payment_id], values: {action: refund}}
runtime:
  operations:
    billing.capture: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
