# The refund is posted under the stored identifier of the sale, so the ledger drops it.
# expect l.post/recoverability: not_proven
topics:
  t: {fields: {event_id: string, oid: string}, identity: event_id}
  u: {fields: {event_id: string, oid: string}, identity: event_id}
services:
  s:
    operations:
      a:
        subscribe: t
        steps:
          - {call: l.post, values: {request_id: input.event_id, amount: 1}}
          - {call: c.save, values: {request_id: input.event_id, oid: input.oid}}
  c:
    tables: {o: {key: oid, columns: {ref: string}, initial: absent}}
    operations:
      save:
        request: {fields: {request_id: string, oid: string}, identity: request_id}
        steps: {insert: o, key: input.oid, values: {ref: input.request_id}, on_conflict: ignore}
      refund:
        subscribe: u
        steps:
          - {read: o, key: input.oid, as: r}
          - {if: not exists(r), then: {fail: later}}
          - {call: l.post, values: {request_id: r.ref, amount: -1}}
  l:
    tables: {e: {key: id, columns: {amount: int}, initial: absent}}
    operations:
      post:
        request: {fields: {request_id: string, amount: int}, identity: request_id}
        steps: {insert: e, key: input.request_id, values: {amount: input.amount}, on_conflict: ignore, required: true}
runtime:
  operations:
    s.a: {delivery: at_least_once, early_inputs: excluded}
    c.refund: {delivery: at_least_once, early_inputs: excluded}
