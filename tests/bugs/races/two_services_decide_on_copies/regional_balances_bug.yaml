# Two regions each spend a replicated balance.
# expect east.spend/race_freedom: not_proven
topics:
  east:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
  west:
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
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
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
              where: row.balance >= input.amount
              set: {balance: row.balance - input.amount}
              as: is_debited
              key: [input.account_id]
            - if: is_debited
              then:
              - publish: east
                values: {event_id: input.request_id, account_id: input.account_id, amount: input.amount}
                outbox: events
      replicate:
        subscribe: west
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
  west:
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
              where: row.balance >= input.amount
              set: {balance: row.balance - input.amount}
              as: is_debited
              key: [input.account_id]
            - if: is_debited
              then:
              - publish: west
                values: {event_id: input.request_id, account_id: input.account_id, amount: input.amount}
                outbox: events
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
runtime:
  operations:
    east.spend: {routing: round_robin}
    east.replicate: {routing: round_robin, delivery: at_least_once}
    west.spend: {routing: round_robin}
    west.replicate: {routing: round_robin, delivery: at_least_once}
