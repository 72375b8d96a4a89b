# Faulty variant (model-labelled) of r20: timeout repeats a guarded debit with another attempt number
# expect app.h/idempotency: not_proven
services:
  app:
    tables: {}
    operations:
      h:
        request:
          fields:
            event_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [event_id]
        steps:
        - call: b.c
          values: {event_id: input.event_id, period: 1, account_id: input.account_id, amount: input.amount}
          reconciles: true
          on_timeout:
          - call: b.c
            values: {event_id: input.event_id, period: 2, account_id: input.account_id, amount: input.amount}
  b:
    tables:
      seen:
        key: [event_id, period]
        bookkeeping: true
        initial: absent
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      c:
        request:
          fields:
            event_id: string
            period: int
            account_id: string
            amount:
              int: {min: 1}
          identity: [event_id, period]
        steps:
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: n
            key: [input.event_id, input.period]
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance - input.amount}
              where: row.balance >= input.amount
              key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    b.c: {routing: round_robin, delivery: at_least_once}
