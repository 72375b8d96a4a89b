# An older copy overwrites a newer one.
# expect shop.enrich_impl/race_freedom: not_proven
topics:
  changed:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  full:
    fields: {event_id: string, order_id: string, v: string}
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
      enrich:
        subscribe: changed
        steps:
        - call: shop.enrich_impl
          values: {event_id: input.event_id, order_id: input.order_id}
      enrich_impl:
        request:
          fields: {event_id: string, order_id: string}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - {read: items, key: input.order_id, as: r}
          - publish: full
            values: {event_id: input.event_id, order_id: input.order_id, v: r.v}
            outbox: out
  s:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      view:
        key: order_id
        initial: present
        columns: {v: string}
    operations:
      proj:
        subscribe: full
        steps:
        - call: s.proj_impl
          values: {event_id: input.event_id, order_id: input.order_id, v: input.v}
      proj_impl:
        request:
          fields: {event_id: string, order_id: string, v: string}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: view
            key: input.order_id
            set: {v: input.v}
runtime:
  operations:
    shop.edit: {routing: round_robin}
    shop.enrich: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    s.proj: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    s: {connection_loss: excluded, lock_wait: bounded}
