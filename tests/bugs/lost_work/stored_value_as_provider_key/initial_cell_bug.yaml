# A refund reads the payment from a row, and sends the key of its capture.
# expect billing.refund/recoverability: not_proven
topics:
  captures: {fields: {payment_id: string}, identity: payment_id}
  returns: {fields: {return_id: string}, identity: return_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables:
      returns: {key: return_id, columns: {payment_id: string}, initial: present}
    operations:
      capture:
        subscribe: captures
        steps: {call: psp, key: input.payment_id, values: {action: capture}}
      refund:
        subscribe: returns
        steps:
          - {read: returns, key: input.return_id, as: found}
          - {call: psp, key: found.payment_id, values: {action: refund}}
runtime:
  operations:
    billing.capture: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
