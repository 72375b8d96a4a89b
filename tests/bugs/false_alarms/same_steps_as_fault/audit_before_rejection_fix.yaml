# expect shop.pay/recoverability: proven
# expected failure: a faulty design has the same steps
# Every attempt is audited, also a rejected one. The subscriber forwards the record to a log service.
topics:
  audit: {fields: {request_id: string}, identity: request_id}
externals:
  siem: {idempotency: by_key}
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      pay:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        steps:
          - {publish: audit, values: {request_id: input.request_id}, bookkeeping: true}
          - {if: input.amount <= 0, then: {return: invalid, rejected: true}}
          - {call: psp, key: input.request_id, values: {amount: input.amount}}
  auditing:
    operations:
      forward:
        subscribe: audit
        steps: {call: siem, key: input.request_id}
runtime: {operations: {auditing.forward: {delivery: at_least_once}}}
