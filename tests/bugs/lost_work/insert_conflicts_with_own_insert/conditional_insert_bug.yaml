# Hold, then confirm: ignored insert never stores paid.
# expect shop.b/recoverability: not_proven
externals:
  card:
    idempotency: by_key
    on_mismatch: replay
    outcomes: [ok, declined]
    failed_outcomes: declined
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: absent
        columns:
          status: [new, paid]
    operations:
      b:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - insert: orders
          key: input.order_id
          values: {status: new}
          on_conflict: ignore
        - {call: card, key: input.order_id, as: p}
        - if: p.outcome == ok
          then:
          - insert: orders
            key: input.order_id
            values: {status: paid}
            on_conflict: ignore
runtime:
  operations:
    shop.b: {routing: round_robin}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    card: {late_calls: excluded}
