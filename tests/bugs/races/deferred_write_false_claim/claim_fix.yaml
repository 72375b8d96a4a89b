# Claim, command, reply.
# expect shop.co/race_freedom: proven
topics:
  charge:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  paid:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, busy, paid]
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      co:
        request:
          fields: {event_id: string, order_id: string}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: orders
            key: input.order_id
            set: {status: busy}
            where: row.status == new
            as: k
          - if: k
            then:
            - publish: charge
              values: {event_id: input.event_id, order_id: input.order_id}
              outbox: out
      done:
        subscribe: paid
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: orders
            key: input.order_id
            set: {status: paid}
            where: row.status == busy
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
runtime:
  operations:
    shop.co: {routing: round_robin}
    p.c: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
