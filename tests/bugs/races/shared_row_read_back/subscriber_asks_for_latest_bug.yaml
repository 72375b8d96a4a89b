# A subscriber in another service asks for the last amount of the account, and pays it.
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
      get:
        request:
          fields: {account_id: string}
          identity: account_id
        steps:
        - {read: accounts, key: input.account_id, as: a}
        - return: ok
          values: {amount: a.requested}
  bank:
    operations:
      pay:
        subscribe: jobs
        steps:
        - call: app.get
          values: {account_id: input.account_id}
          as: a
          bookkeeping: true
        - call: psp
          key: input.request_id
          values: {amount: a.amount}
runtime:
  operations:
    app.request: {routing: round_robin, delivery: at_least_once}
    bank.pay: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    jobs: {ordering: none}
    payouts: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
