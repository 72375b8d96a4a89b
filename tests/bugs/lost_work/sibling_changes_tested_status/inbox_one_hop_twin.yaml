# Publisher and subscriber share an inbox; the id is forwarded.
# expect shop.c/recoverability: not_proven
topics:
  cr:
    fields: {event_id: string, b: string}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      accounts:
        key: a
        initial: present
        columns: {balance: int}
    operations:
      s:
        request:
          fields: {event_id: string, a: string, b: string}
          identity: [event_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.a
            set: {balance: row.balance - 1}
          - publish: cr
            values: {event_id: input.event_id, b: input.b}
            outbox: out
      c:
        subscribe: cr
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.b
            set: {balance: row.balance + 1}
runtime:
  operations:
    shop.s: {routing: round_robin}
    shop.c: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
