# The result of a call equals that of another external, or a stored value.
# expect psp/once_per: not_proven
topics:
  disputes: {fields: {dispute_id: string}, identity: dispute_id}
  returns: {fields: {return_id: string}, identity: return_id}
externals:
  disputes_api: {idempotency: by_key, once_per: dispute_id, unique_results: order_id}
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      returns: {key: return_id, columns: {order_id: string}, initial: present}
    operations:
      on_dispute:
        subscribe: disputes
        steps:
          - {call: disputes_api, key: input.dispute_id, as: accepted}
          - {call: psp, key: [dispute, accepted.order_id], values: {order_id: accepted.order_id}}
      on_return:
        subscribe: returns
        steps:
          - {read: returns, key: input.return_id, as: found}
          - {call: psp, key: [return, found.order_id], values: {order_id: found.order_id}}
runtime:
  operations:
    billing.on_dispute: {delivery: at_least_once}
    billing.on_return: {delivery: at_least_once}
