# Withdraw tests the balance and pays. A gateway forwards the webhook of the bank, which debits.
# expect shop.w/race_freedom: not_proven
topics:
  settled:
    fields:
      event_id: string
      a: string
      amount:
        int: {min: 1}
    identity: [event_id]
externals:
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      accounts:
        key: a
        initial: present
        columns: {balance: int}
      inbox: {key: event_id, bookkeeping: true, initial: absent}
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
        - {read: accounts, key: input.a, as: r}
        - if: r.balance < input.amount
          then:
          - {return: ok}
        - call: bank
          key: input.event_id
          values: {a: input.a, amount: input.amount}
      hook:
        subscribe: settled
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.a
            set: {balance: row.balance - input.amount}
  gateway:
    operations:
      forward:
        request: {fields: {event_id: string, a: string, amount: {int: {min: 1}}}, identity: event_id}
        steps:
        - {publish: settled, values: {event_id: input.event_id, a: input.a, amount: input.amount}}
runtime:
  operations:
    shop.w: {routing: round_robin}
    shop.hook: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    bank: {late_calls: excluded}
