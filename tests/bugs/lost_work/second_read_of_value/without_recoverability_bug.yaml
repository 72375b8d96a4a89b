# Faulty: The confirmation of a charge records the current total as paid, and recoverability is off.
# expect app.collect/race_freedom: not_proven
topics:
  charges:
    fields: {invoice_id: string, amount: int}
    identity: [invoice_id]
  fee_events:
    fields: {event_id: string, invoice_id: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      invoices:
        key: [invoice_id]
        columns:
          total:
            int: {min: 1}
          paid: int
        initial: {paid: 0}
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      fee:
        subscribe: fee_events
        steps:
        - transaction:
          - insert: inbox
            key: [fee, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: invoices
            key: input.invoice_id
            set: {total: row.total + 5}
      collect:
        requires: {recoverability: false}
        request:
          fields: {invoice_id: string}
          identity: [invoice_id]
        steps:
        - transaction:
          - insert: inbox
            key: [collect, input.invoice_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - {read: invoices, key: input.invoice_id, for_update: true, as: i}
          - publish: charges
            outbox: events
            values: {invoice_id: input.invoice_id, amount: i.total}
      charge:
        subscribe: charges
        steps:
        - call: psp
          key: input.invoice_id
          values: {amount: input.amount}
        - transaction:
          - insert: inbox
            key: [charge, input.invoice_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: invoices
            key: input.invoice_id
            set: {paid: row.total}
runtime:
  operations:
    app.fee: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.collect: {routing: round_robin, delivery: at_least_once}
    app.charge: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    charges: {ordering: none}
    fee_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
