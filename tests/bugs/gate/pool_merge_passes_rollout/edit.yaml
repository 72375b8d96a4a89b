# `wallet.credit` is free of races only because one member of its pool handles each account. The edit
# moves it to another pool that the base already has, and deletes the empty one. During the deployment
# a member of each pool handles the same account, and a deposit is lost.
# expect exit: 3
topics:
  deposits: {fields: {event_id: string, account_id: string}, identity: event_id}
services:
  wallet:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: event_id, bookkeeping: true}
      history: {key: event_id}
    operations:
      credit:
        subscribe: deposits
        steps:
          - {read: accounts, key: input.account_id, as: account}
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - if: is_first
                then: {update: accounts, key: input.account_id, set: {balance: account.balance + 10}}
      record:
        subscribe: deposits
        steps: {insert: history, key: input.event_id, on_conflict: ignore}
runtime:
  operations:
    wallet.credit: {delivery: at_least_once, routing: {key: account_id}, pool: shared_workers}
    wallet.record: {delivery: at_least_once, pool: shared_workers}
  pools:
    shared_workers: {concurrency: 1, handoff: exclusive}
