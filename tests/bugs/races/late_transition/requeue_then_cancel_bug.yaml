# A transfer is requeued during its call, and can then be cancelled.
# expect payments.send/race_freedom: not_proven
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
      cancel:
        request:
          fields: {transfer_id: string}
          identity: [transfer_id]
        steps:
        - update: transfers
          key: input.transfer_id
          where: row.status == scheduled
          set: {status: cancelled}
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
    payments.cancel: {routing: round_robin}
