# Projection through a delete and an insert.
# expect shop.proj/race_freedom: not_proven
topics:
  changed:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      items:
        key: order_id
        initial: present
        columns: {v: string}
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
      view:
        key: order_id
        columns: {v: string}
    operations:
      edit:
        request:
          fields: {event_id: string, order_id: string, v: string}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: items
            key: input.order_id
            set: {v: input.v}
          - publish: changed
            values: {event_id: input.event_id, order_id: input.order_id}
            outbox: out
      proj:
        subscribe: changed
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - {read: items, key: input.order_id, as: r}
          - {delete: view, key: input.order_id, bookkeeping: true}
          - insert: view
            key: input.order_id
            values: {v: r.v}
            on_conflict: fail
runtime:
  operations:
    shop.edit: {routing: round_robin}
    shop.proj: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
