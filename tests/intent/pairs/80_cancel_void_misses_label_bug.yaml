# A label purchase is queued. The cancellation asks the label service to void, which has no label yet and says so. The
# purchase then runs, and a cancelled order has a paid label.
# expect labelling.buy/race_freedom: not_proven
topics:
  labels_wanted: {fields: {order: string}, identity: order}
externals:
  postage: {idempotency: by_key}
services:
  order_desk:
    tables:
      orders: {key: order, columns: {cancelled: bool}, initial: absent}
    operations:
      confirm:
        request: {fields: {order: string}, identity: order}
        steps:
          - transaction:
              - {insert: orders, key: input.order, values: {cancelled: false}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: labels_wanted, outbox: o, values: {order: input.order}}}
      cancel:
        request: {fields: {order: string}, identity: order}
        steps:
          - {insert: orders, key: input.order, values: {cancelled: true}, on_conflict: update}
          - {call: labelling.void, values: {order: input.order}}
  labelling:
    tables:
      labels: {key: order, columns: {state: [buying, bought, never]}, initial: absent}
    operations:
      buy:
        subscribe: labels_wanted
        steps:
          - {insert: labels, key: input.order, values: {state: buying}, on_conflict: ignore}
          - {read: labels, key: input.order, as: label}
          - {if: label.state != buying, then: {return: ok}}
          - {call: postage, key: [buy, input.order], values: {action: buy}}
          - {update: labels, key: input.order, set: {state: bought}}
      void:
        request: {fields: {order: string}, identity: order}
        steps:
          - {read: labels, key: input.order, as: label}
          - {if: label.state == buying, then: {fail: try_again}}
          - {if: label.state == bought, then: {call: postage, key: [void, input.order], values: {action: void}}}
runtime:
  operations:
    order_desk.confirm: {routing: round_robin}
    order_desk.cancel: {routing: round_robin}
    labelling.buy: {delivery: at_least_once, routing: round_robin}
    labelling.void: {routing: round_robin}
