# A refund asks another service for the payment, and sends the key of its capture.
# expect billing.refund/recoverability: not_proven
topics:
  captures: {fields: {payment_id: string}, identity: payment_id}
  returns: {fields: {return_id: string}, identity: return_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  shop:
    tables:
      returns: {key: return_id, columns: {payment_id: string}, initial: present}
    operations:
      find:
        request: {fields: {return_id: string}, identity: return_id}
        steps:
          - {read: returns, key: input.return_id, as: found}
          - {return: ok, values: {payment_id: found.payment_id}}
  billing:
    operations:
      capture:
        subscribe: captures
        steps: {call: psp, key: input.payment_id, values: {action: capture}}
      refund:
        subscribe: returns
        steps:
          - {call: shop.find, values: {return_id: input.return_id}, as: found}
          - {call: psp, key: found.payment_id, values: {action: refund}}
runtime:
  operations:
    billing.capture: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
