# Another attempt of the input deletes the inbox row that a peer inserted after the read.
# expect ledger.retract/race_freedom: not_proven
runtime:
  operations:
    ledger.post:
      delivery: at_least_once
      early_inputs: excluded
      routing: round_robin
services:
  ledger:
    operations:
      retract:
        requires: {}
        steps:
        - isolation: read_committed
          transaction:
          - as: seen
            key: input.event_id
            read: inbox
          - if: not exists(seen)
            then:
            - key: input.account_id
              set:
                balance: row.balance + input.amount
              update: accounts
            - insert: inbox
              key: input.event_id
              on_conflict: fail
          - as: is_deleted
            delete: inbox
            key: input.event_id
          - if: not is_deleted
            then:
            - rejected: true
              return: conflict
        subscribe: payments
      post:
        requires:
          idempotency: true
          recoverability: guaranteed
        steps:
        - isolation: read_committed
          transaction:
          - as: seen
            key: input.event_id
            read: inbox
          - if: not exists(seen)
            then:
            - key: input.account_id
              set:
                balance: row.balance + input.amount
              update: accounts
            - insert: inbox
              key: input.event_id
              on_conflict: fail
        subscribe: payments
    tables:
      accounts:
        columns:
          balance: int
        initial: present
        key: account_id
      inbox:
        bookkeeping: true
        key: event_id
topics:
  payments:
    fields:
      account_id: string
      amount: int
      event_id: string
    identity: event_id
