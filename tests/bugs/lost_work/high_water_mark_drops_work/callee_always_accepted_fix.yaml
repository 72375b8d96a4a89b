# Correct variant (model-labelled) of v14: the callee answers accepted on every path
# expect app.h/recoverability: proven
topics:
  t:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
      version: sequence
    identity: [event_id]
services:
  app:
    tables: {}
    operations:
      h:
        subscribe: t
        steps:
        - call: b.c
          values: {event_id: input.event_id, account_id: input.account_id, amount: input.amount, version: input.version}
  b:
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
      c:
        request:
          fields:
            event_id: string
            account_id: string
            amount:
              int: {min: 1}
            version: sequence
          identity: [event_id]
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
        - {return: accepted}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    b.c: {routing: round_robin, delivery: at_least_once}
