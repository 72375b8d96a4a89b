# Two changes of one order have one identity, and the older can be applied last.
# expect labels.set/ordering: not_proven
# expected failure: `ordering` and `race_freedom` rely on identities that a sender of the model breaks
topics:
  changes: {fields: {order_id: string, address: string}, identity: order_id}
services:
  shop:
    tables:
      requests: {key: request_id, initial: absent}
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string, address: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: changes, outbox: events, values: {order_id: input.order_id, address: input.address}}}
  labels:
    tables:
      labels: {key: order_id, columns: {address: string}, initial: present}
    operations:
      set:
        subscribe: changes
        requires: {ordering: {key: order_id}}
        steps: {update: labels, key: input.order_id, set: {address: input.address}}
runtime:
  topics:
    changes: {ordering: none}
  operations:
    labels.set: {delivery: at_least_once, routing: round_robin}
