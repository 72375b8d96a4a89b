# The purchase is queued. The void finds no label and returns. The purchase then buys a label for a cancelled order.
# expect labels.void/recoverability: not_proven
topics:
  label_jobs: {fields: {order: string}, identity: order}
externals:
  postage: {idempotency: by_key}
services:
  orders:
    tables:
      orders: {key: order, columns: {is_cancelled: bool}, initial: absent}
    operations:
      confirm:
        request: {fields: {order: string}, identity: order}
        steps:
          - transaction:
              - {insert: orders, key: input.order, values: {is_cancelled: false}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: label_jobs, outbox: events, values: {order: input.order}}}
      cancel:
        request: {fields: {order: string}, identity: order}
        steps:
          - {insert: orders, key: input.order, values: {is_cancelled: true}, on_conflict: update}
          - {call: labels.void, values: {order: input.order}}
  labels:
    tables:
      labels: {key: order, initial: absent}
    operations:
      buy:
        subscribe: label_jobs
        steps:
          - {call: postage, key: [buy, input.order], values: {action: buy}}
          - {insert: labels, key: input.order, on_conflict: ignore}
      void:
        request: {fields: {order: string}, identity: order}
        steps:
          - {read: labels, key: input.order, as: label}
          - {if: exists(label), then: {call: postage, key: [void, input.order], values: {action: void}}}
runtime:
  operations:
    labels.buy: {delivery: at_least_once}
