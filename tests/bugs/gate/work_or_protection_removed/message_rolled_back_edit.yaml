# expect exit: 3
topics:
  refused:
    fields: {order_id: string}
    identity: order_id
externals:
  refunds: {idempotency: by_key, once_per: order_id}
services:
  stock:
    tables:
      holds: {key: order_id, initial: absent}
    operations:
      hold:
        request:
          fields: {order_id: string, is_stocked: bool}
          identity: order_id
        steps:
        - transaction:
          - if: not input.is_stocked
            then:
            - publish: refused
              outbox: events
              values: {order_id: input.order_id}
            - {return: refused, rollback: true}
          - {insert: holds, key: input.order_id, on_conflict: ignore}
  billing:
    operations:
      refund:
        subscribe: refused
        steps: {call: refunds, key: input.order_id}
runtime:
  operations:
    stock.hold: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
  services:
    stock: {lock_wait: bounded}
    billing: {lock_wait: bounded}
