# expect exit: 0
topics:
  credits:
    fields: {credit_id: string, wallet_id: string}
    identity: [credit_id]
services:
  app:
    tables: {}
    operations:
      credit:
        request:
          fields: {credit_id: string, wallet_id: string}
          identity: [credit_id]
        steps:
        - call: ledger.credit
          values: {credit_id: input.credit_id, wallet_id: input.wallet_id}
          reconciles: true
          on_timeout:
          - publish: credits
            values: {credit_id: input.credit_id, wallet_id: input.wallet_id}
            bookkeeping: true
  ledger:
    tables:
      accounts:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      credit:
        request:
          fields: {credit_id: string, wallet_id: string}
          identity: [credit_id]
        steps:
        - transaction:
          - insert: inbox
            key: [api, input.credit_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.wallet_id
            set: {balance: row.balance + 1}
      queued:
        subscribe: credits
        steps:
        - transaction:
          - insert: inbox
            key: [queue, input.credit_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.wallet_id
            set: {balance: row.balance + 1}
runtime:
  operations:
    app.credit: {routing: round_robin, delivery: at_least_once}
    ledger.credit: {routing: round_robin, delivery: at_least_once}
    ledger.queued: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    credits: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    ledger: {lock_wait: bounded, connection_loss: possible}
