# expect exit: 1
# expected failure: A lost publish behind a finding on the operation and a rejection fails the gate as a weakening (exit 3), and is no finding
topics:
  orders: {fields: {order_id: string, weight: int}, identity: order_id}
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  risk: {idempotency: read_only, outcomes: [low, high]}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      place:
        subscribe: orders
        accept:
          - {requirement: recoverability, target: shop.place, reason: The risk lookup and its mail are best effort.}
        steps:
          - if: input.weight > 100
            then: {return: too_heavy, rejected: true}
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: first}
          - if: first
            then:
              - {publish: shipments, values: {order_id: input.order_id}}
              - {call: risk, as: score}
              - if: score.outcome == high
                then: {call: mailer, key: input.order_id}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
