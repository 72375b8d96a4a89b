# One payment is credited in the request and by its event.
# expect shop.pay/idempotency: not_proven
topics:
  deposits:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  shop:
    tables:
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
    operations:
      pay:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            as: is_first
            key: [input.request_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
            - publish: deposits
              values: {event_id: input.request_id, account_id: input.account_id, amount: input.amount}
              outbox: events
      consume:
        subscribe: deposits
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.consume: {routing: round_robin, delivery: at_least_once}
