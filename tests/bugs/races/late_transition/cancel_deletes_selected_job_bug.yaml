# The cancellation deletes a job that the poller has selected, and credits the wallet. The transfer is sent too.
# expect payments.send/race_freedom: not_proven
externals:
  bank: {idempotency: by_key}
services:
  payments:
    tables:
      jobs:
        key: [transfer_id]
        columns: {wallet_id: string}
        bookkeeping: true
      wallets:
        key: [wallet_id]
        columns: {balance: int}
        initial: present
    operations:
      send:
        poll: {table: jobs}
        steps:
        - {call: bank, key: input.transfer_id}
        - {delete: jobs, key: input.transfer_id}
      cancel:
        request:
          fields: {transfer_id: string, wallet_id: string}
          identity: [transfer_id]
        steps:
        - transaction:
          - {delete: jobs, key: input.transfer_id, as: was_queued}
          - if: was_queued
            then:
              update: wallets
              key: input.wallet_id
              set: {balance: row.balance + 1}
runtime:
  operations:
    payments.send: {routing: round_robin}
    payments.cancel: {routing: round_robin}
