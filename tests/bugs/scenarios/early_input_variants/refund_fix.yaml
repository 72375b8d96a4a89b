# A refund above the captured amount is abandoned.
# expect shop.ref/recoverability: proven
topics:
  captured:
    fields:
      event_id: string
      order_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
  refunded:
    fields:
      event_id: string
      order_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      pays:
        key: order_id
        columns: {captured: int}
        initial: {captured: 0}
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      cap:
        subscribe: captured
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: pays
            key: input.order_id
            set: {captured: row.captured + input.amount}
      ref:
        subscribe: refunded
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: pays
            key: input.order_id
            set: {captured: row.captured - input.amount}
            where: row.captured >= input.amount
            as: is_refunded
          - {if: not is_refunded, then: {return: not_captured, abandoned: true}}
runtime:
  operations:
    shop.cap: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ref: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
