# Two messages without a customer go to different partitions, and one update of the total is lost.
# expect ledger.post/race_freedom: not_proven
# expected failure: Messages whose Kafka key is `null` are taken to share a partition, so their races and their order are proven
topics:
  payments: {fields: {event_id: string, customer_id: {optional: string}}, identity: event_id}
services:
  ledger:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      guests: {key: name, columns: {balance: int}, initial: present}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      post:
        subscribe: payments
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - if: input.customer_id == null
                    then:
                      - {read: guests, key: total, as: guest}
                      - {update: guests, key: total, set: {balance: guest.balance + 1}}
                    else:
                      - {read: accounts, key: input.customer_id, as: own}
                      - {update: accounts, key: input.customer_id, set: {balance: own.balance + 1}}
runtime:
  operations:
    ledger.post:
      preset: {broker: kafka, key: customer_id, acknowledge: after_handler, on_failure: retry}
      pool: workers
  pools:
    workers: {concurrency: 1, handoff: exclusive}
