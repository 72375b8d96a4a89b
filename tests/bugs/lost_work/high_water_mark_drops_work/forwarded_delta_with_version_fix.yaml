# Correct variant (model-labelled) of v04: delta with the version is forwarded behind a version guard
# expect app.h/recoverability: proven
topics:
  out:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
      revision: int
    identity: [event_id]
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
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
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
            - publish: out
              outbox: events
              values: {event_id: input.event_id, account_id: input.account_id, amount: input.amount, revision: input.version}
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
        subscribe: out
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            set: {balance: row.balance + input.amount}
            key: [input.account_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    b.c: {routing: round_robin, delivery: at_least_once}
