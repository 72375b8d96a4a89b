# Faulty: A job reads the last amount of the account, and not that of its own request.
# expect app.request/race_freedom: not_proven
topics:
  jobs:
    fields: {request_id: string, account_id: string, amount: int}
    identity: [request_id]
  payouts:
    fields: {request_id: string, amount: int}
    identity: [request_id]
services:
  app:
    tables:
      accounts:
        key: [account_id]
        columns: {requested: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      request:
        request:
          fields: {request_id: string, account_id: string, amount: int}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [request, input.request_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {requested: input.amount}
          - publish: jobs
            outbox: events
            values: {request_id: input.request_id, account_id: input.account_id, amount: input.amount}
      pay:
        subscribe: jobs
        steps:
        - transaction:
          - insert: inbox
            key: [pay, input.request_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - {read: accounts, key: input.account_id, for_update: true, as: a}
          - publish: payouts
            outbox: events
            values: {request_id: input.request_id, amount: a.requested}
runtime:
  operations:
    app.request: {routing: round_robin, delivery: at_least_once}
    app.pay: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    jobs: {ordering: none}
    payouts: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
