# Faulty variant (model-labelled) of y09: delta behind a version guard written as at least the next number
# expect app.h/recoverability: not_proven
topics:
  t:
    fields:
      event_id: string
      version: sequence
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
services:
  app:
    tables:
      counters:
        key: [account_id]
        columns: {last: int}
        initial: present
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - update: counters
            where: input.version >= row.last + 1
            set: {last: input.version}
            as: n
            key: [input.account_id]
          - if: n
            then:
            - update: accounts
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
