# Faulty variant (model-labelled) of y08: delta behind a version guard, whose caller accepts duplicate as success
# expect app.h/recoverability: not_proven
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
          as: r
        - if: r.outcome != ok and r.outcome != duplicate
          then:
          - {fail: again}
  b:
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
          - update: counters
            where: row.last < input.version
            set: {last: input.version}
            as: n
            key: [input.account_id]
          - if: not n
            then:
            - {return: duplicate}
          - update: accounts
            set: {balance: row.balance + input.amount}
            key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    b.c: {routing: round_robin, delivery: at_least_once}
