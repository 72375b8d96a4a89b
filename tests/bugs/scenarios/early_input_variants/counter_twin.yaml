# The pickup only reads the counter.
# expect shop.pick/recoverability: not_proven
topics:
  received:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  pickup:
    fields: {event_id: string, order_id: string}
    identity: [event_id]
  ship:
    fields: {event_id: string}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      bins:
        key: order_id
        columns: {n: int}
        initial: {n: 0}
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      recv:
        subscribe: received
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: bins
            key: input.order_id
            set: {n: row.n + 1}
      pick:
        subscribe: pickup
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - {read: bins, key: input.order_id, as: r}
          - if: r.n >= 1
            then:
            - publish: ship
              values: {event_id: input.event_id}
              outbox: out
runtime:
  operations:
    shop.recv: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pick: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
