# An update of a flag in place of the insert and the delete.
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
        columns: {'on': bool}
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
      view:
        key: order_id
        initial: present
        columns: {'on': bool}
    operations:
      edit:
        request:
          fields: {event_id: string, order_id: string, flag: bool}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: items
            key: input.order_id
            set: {'on': input.flag}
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
          - if: r.on
            then:
            - update: view
              key: input.order_id
              set: {'on': 'true'}
            else:
            - update: view
              key: input.order_id
              set: {'on': 'false'}
runtime:
  operations:
    shop.edit: {routing: round_robin}
    shop.proj: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
