# Two inputs send one request, and a callee that does not replay can reject it in two ways.
# expect billing.forward/idempotency: proven
services:
  billing:
    operations:
      pay:
        request:
          fields: {request_id: string, amount: int}
          identity: request_id
        steps:
        - {return: ok, rejected: true}
        - {return: conflict, rejected: true}
      forward:
        request:
          fields: {request_id: string, amount: int}
          identity: request_id
        steps:
        - transaction:
          - call: billing.pay
            values: {request_id: '''shared''', amount: input.amount}
            as: callee_reply
