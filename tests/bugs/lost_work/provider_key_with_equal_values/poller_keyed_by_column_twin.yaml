# A poller takes its key from a column of the row.
# expect app.send/recoverability: proven
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      pending:
        key: [slot]
        columns: {payout_id: string, is_due: bool}
        initial: absent
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      request:
        request:
          fields: {payout_id: string, account_id: string}
          identity: [payout_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.payout_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - insert: pending
            key: input.payout_id
            values: {payout_id: input.payout_id, is_due: true}
            on_conflict: update
      send:
        poll: {table: pending, where: row.is_due, identity: payout_id}
        steps:
        - {call: bank, key: input.payout_id}
        - update: pending
          key: input.slot
          where: row.payout_id == input.payout_id
          set: {is_due: false}
          bookkeeping: true
runtime:
  operations:
    app.request: {routing: round_robin, delivery: at_least_once}
    app.send: {routing: round_robin}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
