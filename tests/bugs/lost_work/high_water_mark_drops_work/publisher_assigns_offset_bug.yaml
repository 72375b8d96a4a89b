# A publisher assigns the field `offset`, and its direct publishes can overtake each other.
# expect ledger.credit/recoverability: not_proven
topics:
  deposits: {fields: {event_id: string, account_id: string, amount: int, offset: sequence}, identity: event_id}
services:
  gateway:
    operations:
      deposit:
        request: {fields: {event_id: string, account_id: string, amount: int, offset: sequence}, identity: event_id}
        steps:
          publish: deposits
          values: {event_id: input.event_id, account_id: input.account_id, amount: input.amount, offset: input.offset}
  ledger:
    tables:
      accounts: {key: account_id, columns: {balance: int, last_offset: int}, initial: {last_offset: -1}}
    operations:
      credit:
        subscribe: deposits
        steps:
          - update: accounts
            key: input.account_id
            where: row.last_offset < input.offset
            set: {balance: row.balance + input.amount, last_offset: input.offset}
        requires: {recoverability: guaranteed}
runtime:
  topics:
    deposits: {preset: {broker: kafka, key: account_id, idempotent_producer: true}}
  operations:
    ledger.credit:
      preset: {broker: kafka, key: account_id, acknowledge: after_handler, on_failure: retry}
      pool: workers
  pools:
    workers: {concurrency: 1, handoff: exclusive}
