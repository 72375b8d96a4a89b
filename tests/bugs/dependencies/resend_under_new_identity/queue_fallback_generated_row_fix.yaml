# Correct variant (model-labelled) of r13: as r10, with an insert under a generated key
# expect app.h/idempotency: proven
topics:
  pay:
    fields:
      event_id: string
      account_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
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
          values: {event_id: input.event_id, account_id: input.account_id, amount: input.amount}
          reconciles: true
          on_timeout:
          - publish: pay
            values: {event_id: input.event_id, account_id: input.account_id, amount: input.amount}
  b:
    tables:
      inbox:
        key: [event_id]
        bookkeeping: true
        initial: absent
      ledger:
        key: [account_id, event_id]
        columns: {amount: int}
        initial: absent
    operations:
      c:
        request:
          fields:
            event_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [event_id]
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: not is_first
            then:
            - {return: ok}
          - insert: ledger
            key: [input.account_id, fresh()]
            values: {amount: input.amount}
      d:
        subscribe: pay
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: n
            key: [input.event_id]
          - if: n
            then:
            - insert: ledger
              key: [input.account_id, fresh()]
              values: {amount: input.amount}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    b.c: {routing: round_robin, delivery: at_least_once}
    b.d: {routing: round_robin, delivery: at_least_once}
