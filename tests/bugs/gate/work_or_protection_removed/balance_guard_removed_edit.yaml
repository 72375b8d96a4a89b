# The debit no longer tests the balance, so an account is overdrawn.
# expect exit: 3
topics:
  east:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  east:
    tables:
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      spend:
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
              set: {balance: row.balance - input.amount}
              as: is_debited
              key: [input.account_id]
            - if: is_debited
              then:
              - publish: east
                values: {event_id: input.request_id, account_id: input.account_id, amount: input.amount}
                outbox: events
  west:
    tables:
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      replicate:
        subscribe: east
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance - input.amount}
              key: [input.account_id]
      spend:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - call: east.spend
          values: {request_id: input.request_id, account_id: input.account_id, amount: input.amount}
runtime:
  operations:
    east.spend: {routing: round_robin}
    west.replicate: {routing: round_robin, delivery: at_least_once}
    west.spend: {routing: round_robin}
