# Correct counterpart of: A fee is added between the charge and its record, which reads the total again.
# expect app.collect/recoverability: proven
topics:
  fee_events:
    fields: {event_id: string, invoice_id: string}
    identity: [event_id]
  collect_events:
    fields: {invoice_id: string}
    identity: [invoice_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  app:
    tables:
      invoices:
        key: [invoice_id]
        columns: {total: int, paid: int, is_paid: bool}
        initial: {paid: 0, is_paid: false}
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
      amounts:
        key: [invoice_id]
        columns: {total: int}
        initial: absent
        bookkeeping: true
    operations:
      fee:
        subscribe: fee_events
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: invoices
            key: input.invoice_id
            set: {total: row.total + 5}
      collect:
        subscribe: collect_events
        steps:
        - {read: invoices, key: input.invoice_id, as: i}
        - if: i.is_paid
          then:
          - {return: ok}
        - insert: amounts
          key: input.invoice_id
          values: {total: i.total}
          on_conflict: ignore
        - {read: amounts, key: input.invoice_id, as: a}
        - call: psp
          key: input.invoice_id
          values: {amount: a.total}
        - update: invoices
          key: input.invoice_id
          where: not row.is_paid
          set: {is_paid: true, paid: a.total}
runtime:
  operations:
    app.fee: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.collect: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    fee_events: {ordering: none}
    collect_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
