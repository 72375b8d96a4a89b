# The provider is a service of the model, which publishes the webhook.
# expect shop.co/race_freedom: not_proven
topics:
  settled:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, paid, shipped, cancelled]
      inbox: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      co:
        request:
          fields: {event_id: string, order_id: string}
          identity: [event_id]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != new
          then:
          - {return: ok}
        - call: p.c
          values: {event_id: input.event_id, order_id: input.order_id}
      hook:
        subscribe: settled
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: orders
            key: input.order_id
            set: {status: paid}
            where: row.status == new
  p:
    operations:
      c:
        request:
          fields: {event_id: string, order_id: string}
          identity: [event_id]
        steps:
        - call: psp
          key: input.event_id
          values: {order_id: input.order_id}
        - publish: settled
          values: {event_id: input.event_id, order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.co: {routing: round_robin}
    p.c: {routing: round_robin, early_inputs: excluded}
    shop.hook: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
