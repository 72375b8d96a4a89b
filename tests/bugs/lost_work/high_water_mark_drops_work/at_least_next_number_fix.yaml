# Correct variant (model-labelled) of y09: delta behind a version guard written as at least the next number
# expect app.h/recoverability: proven
topics:
  t:
    fields:
      event_id: string
      amount:
        int: {min: 1}
      account_id: string
    identity: [event_id]
services:
  app:
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: n
            key: [input.event_id]
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
