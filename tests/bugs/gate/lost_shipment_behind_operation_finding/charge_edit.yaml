# expect exit: 1
# expected failure: A known or accepted `lost-work` on the operation hides every new lost publish or charge
topics:
  orders: {fields: {order_id: string, weight: int}, identity: order_id}
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  risk: {idempotency: read_only, outcomes: [low, high]}
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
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
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: first}
              - if: first
                then: {publish: shipments, outbox: out, values: {order_id: input.order_id}}
          - if: first
            then:
              - {call: psp, key: input.order_id, as: pay}
              - {call: risk, as: score}
              - if: score.outcome == high
                then: {call: mailer, key: input.order_id}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
