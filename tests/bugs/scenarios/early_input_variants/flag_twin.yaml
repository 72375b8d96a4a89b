# The dispatch moves the row to a third status.
# expect shop.go/recoverability: not_proven
topics:
  packed:
    fields: {order_id: string}
    identity: [order_id]
  dispatch:
    fields: {order_id: string}
    identity: [order_id]
  ship:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      loads:
        key: order_id
        columns:
          status: [new, ready, gone]
        initial: {status: new}
    operations:
      pack:
        subscribe: packed
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: loads
            key: input.order_id
            set: {status: ready}
      go:
        subscribe: dispatch
        steps:
        - transaction:
          - update: loads
            key: input.order_id
            set: {status: gone}
            where: row.status == ready
            as: k
          - if: k
            then:
            - publish: ship
              values: {order_id: input.order_id}
              outbox: out
runtime:
  operations:
    shop.pack: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.go: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
