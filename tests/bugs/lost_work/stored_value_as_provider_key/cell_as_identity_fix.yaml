# The identity also has the kind of the entry.
# expect billing.refund/recoverability: proven
# expect sale/invariants: not_disproven
topics:
  captures: {fields: {payment_id: string}, identity: payment_id}
  returns: {fields: {return_id: string}, identity: return_id}
  entries: {fields: {id: string, kind: [capture, refund]}, identity: [id, kind]}
flows:
  sale: {key: return_id, counters: [returned], final_state: row.returned == 1}
services:
  billing:
    tables:
      returns: {key: return_id, columns: {payment_id: string}, initial: present}
    operations:
      capture:
        subscribe: captures
        steps: {publish: entries, values: {id: input.payment_id, kind: capture}}
      refund:
        subscribe: returns
        counts: {sale.returned: input.return_id}
        steps:
          - {read: returns, key: input.return_id, as: found}
          - {publish: entries, values: {id: found.payment_id, kind: refund}}
runtime:
  operations:
    billing.capture: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
