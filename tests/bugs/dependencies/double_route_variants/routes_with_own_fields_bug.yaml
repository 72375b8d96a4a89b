# One payment is credited by a call and by an event, each with one field of its own.
# expect shop.pay/idempotency: not_proven
topics:
  deposits:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
      source: string
    identity: [event_id]
services:
  shop:
    operations:
      pay:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
            locale: string
            source: string
          identity: [request_id]
        steps:
        - call: wallet.credit
          values: {request_id: input.request_id, account_id: input.account_id, amount: input.amount, locale: input.locale}
        - publish: deposits
          values: {event_id: input.request_id, account_id: input.account_id, amount: input.amount, source: input.source}
  wallet:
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
      credit:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
            locale: string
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
    wallet.credit: {routing: round_robin}
    wallet.consume: {routing: round_robin, delivery: at_least_once}
