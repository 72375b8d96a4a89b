# A poller of a job table reads the last amount of the account.
# expect app.request/race_freedom: not_proven
topics:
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
      jobs:
        key: request_id
        columns: {account_id: string}
        initial: absent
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
          - insert: jobs
            key: input.request_id
            values: {account_id: input.account_id}
      pay:
        steps:
        - transaction:
          - {delete: jobs, key: input.request_id, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - {read: accounts, key: input.account_id, for_update: true, as: a}
          - publish: payouts
            outbox: events
            values: {request_id: input.request_id, amount: a.requested}
        poll: {table: jobs}
runtime:
  operations:
    app.request: {routing: round_robin, delivery: at_least_once}
  topics:
    payouts: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
