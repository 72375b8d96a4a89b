# A requeued transfer is claimed and sent again, under the same key.
# expect payments.send/race_freedom: proven
externals:
  bank: {idempotency: by_key}
services:
  payments:
    tables:
      transfers:
        key: [transfer_id]
        columns:
          status: [scheduled, sending, sent, cancelled]
        initial: {status: scheduled}
    operations:
      claim:
        poll: {table: transfers, where: row.status == scheduled and expired()}
        steps:
        - update: transfers
          key: input.transfer_id
          where: row.status == scheduled
          set: {status: sending}
      send:
        poll: {table: transfers, where: row.status == sending}
        steps:
        - {call: bank, key: input.transfer_id}
        - update: transfers
          key: input.transfer_id
          where: row.status == sending
          set: {status: sent}
      requeue:
        poll: {table: transfers, where: row.status == sending and expired()}
        steps:
          update: transfers
          key: input.transfer_id
          where: row.status == sending
          set: {status: scheduled}
runtime:
  operations:
    payments.claim: {routing: round_robin}
    payments.send: {routing: round_robin}
