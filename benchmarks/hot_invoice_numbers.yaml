# Each invoice draws the next number of its issuer under a row lock, and sends the stored number.
# expect invoicing.issue/idempotency: proven
# expect invoicing.issue/recoverability: proven
# expect invoicing.issue/race_freedom: proven
# expect invoicing.issue/result_replay: proven
externals:
  tax_office: {idempotency: by_key, once_per: step}
services:
  invoicing:
    tables:
      issuers: {key: issuer_id, columns: {last_number: int}, initial: present}
      invoices: {key: invoice_id, columns: {number: int}, initial: absent}
    operations:
      issue:
        request: {fields: {invoice_id: string, issuer_id: string}, identity: invoice_id}
        requires: {result_replay: true}
        steps:
          - transaction:
              - {read: issuers, key: input.issuer_id, for_update: true, as: issuer}
              - {insert: invoices, key: input.invoice_id, values: {number: issuer.last_number + 1}, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: issuers, key: input.issuer_id, set: {last_number: issuer.last_number + 1}}
          - {read: invoices, key: input.invoice_id, as: invoice}
          - {call: tax_office, key: input.invoice_id, values: {number: invoice.number}}
          - {return: ok, values: {number: invoice.number}}
runtime:
  operations:
    invoicing.issue: {delivery: best_effort, routing: round_robin}
  externals:
    tax_office: {late_calls: excluded}
  services:
    invoicing: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
