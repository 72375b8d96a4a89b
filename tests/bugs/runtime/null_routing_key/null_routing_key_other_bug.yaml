# The relay publishes a message without a customer twice. The copies reach two members, and both count it.
# expect ledger.post/idempotency: not_proven
# expected failure: Messages whose Kafka key is `null` are taken to share a partition, so their races and their order are proven
topics:
  payments: {fields: {event_id: string, customer_id: {optional: string}, account_id: string}, identity: event_id}
services:
  shop:
    operations:
      pay:
        request: {fields: {event_id: string, customer_id: {optional: string}, account_id: string}, identity: event_id}
        steps:
          - transaction:
              - {publish: payments, outbox: events, values: {event_id: input.event_id, customer_id: input.customer_id, account_id: input.account_id}}
  ledger:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      accounts: {key: account_id, columns: {count: int}, initial: present}
    operations:
      post:
        subscribe: payments
        steps:
          - {read: inbox, key: input.event_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - transaction:
              - {update: accounts, key: input.account_id, set: {count: row.count + 1}}
              - {insert: inbox, key: input.event_id, on_conflict: ignore}
runtime:
  operations:
    ledger.post:
      preset: {broker: kafka, key: customer_id, acknowledge: after_handler, on_failure: retry}
      pool: workers
  pools:
    workers: {concurrency: 1, handoff: exclusive}
