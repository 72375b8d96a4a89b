# Double charge; the loser only gets an email.
# expect shop.co/race_freedom: not_proven
topics:
  charge:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  paid:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  warn:
    fields: {event_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  mail: {idempotency: by_key, on_mismatch: replay}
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
        - publish: charge
          values: {event_id: input.event_id, order_id: input.order_id}
          outbox: out
      done:
        subscribe: paid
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
            as: k
          - if: not k
            then:
            - publish: warn
              values: {event_id: input.event_id}
              outbox: out
  p:
    operations:
      c:
        subscribe: charge
        steps:
        - call: psp
          key: input.event_id
          values: {order_id: input.order_id}
        - publish: paid
          values: {event_id: input.event_id, order_id: input.order_id}
          outbox: out
  n:
    operations:
      w:
        subscribe: warn
        steps:
        - {call: mail, key: input.event_id}
runtime:
  operations:
    shop.co: {routing: round_robin}
    p.c: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    n.w: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
    n: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
    mail: {late_calls: excluded}
