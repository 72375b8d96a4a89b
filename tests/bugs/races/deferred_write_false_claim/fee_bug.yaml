# Reserves a fee of 1 but the worker debits the whole amount.
# expect shop.w/race_freedom: not_proven
topics:
  pay:
    fields:
      event_id: string
      a: string
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      accounts:
        key: a
        initial: present
        columns: {balance: int}
      inbox2: {key: event_id, bookkeeping: true, initial: absent}
    operations:
      w:
        request:
          fields:
            event_id: string
            a: string
            amount:
              int: {min: 1}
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
            where: row.balance >= input.amount + 1
            as: k
          - if: k
            then:
            - publish: pay
              values: {event_id: input.event_id, a: input.a, amount: input.amount}
              outbox: out
      d:
        subscribe: pay
        steps:
        - transaction:
          - {insert: inbox2, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.a
            set: {balance: row.balance - input.amount}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.d: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
