# The poller pays through a callee a transfer that was cancelled after its selection.
# expect payments.send/race_freedom: not_proven
externals:
  bank: {idempotency: by_key}
services:
  payments:
    tables:
      transfers:
        key: [transfer_id]
        columns:
          status: [scheduled, sent, cancelled]
        initial: {status: scheduled}
    operations:
      send:
        poll: {table: transfers, where: row.status == scheduled and expired()}
        steps:
        - call: gateway.send
          values: {transfer_id: input.transfer_id}
        - update: transfers
          key: input.transfer_id
          where: row.status == scheduled
          set: {status: sent}
          bookkeeping: true
      cancel:
        request:
          fields: {transfer_id: string}
          identity: [transfer_id]
        steps:
        - update: transfers
          key: input.transfer_id
          where: row.status == scheduled
          set: {status: cancelled}
  gateway:
    operations:
      send:
        request:
          fields: {transfer_id: string}
          identity: [transfer_id]
        steps:
        - {call: bank, key: input.transfer_id}
runtime:
  operations:
    payments.send: {routing: round_robin}
    payments.cancel: {routing: round_robin}
    gateway.send: {routing: round_robin}
