# A debit is applied and its receipt is delayed. The watchdog sends it again under a new key, and the bank debits twice.
# expect bank/once_per: unknown
topics:
  debits: {fields: {debit_id: string, invoice: string, source: [billing, watchdog]}, identity: debit_id}
externals:
  bank: {idempotency: by_key}
services:
  billing:
    tables:
      invoices: {key: invoice, columns: {state: [sent, resent]}, initial: absent}
    operations:
      collect:
        request: {fields: {invoice: string}, identity: invoice}
        steps:
          - transaction:
              - {insert: invoices, key: input.invoice, values: {state: sent}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: debits, outbox: events, values: {debit_id: input.invoice, invoice: input.invoice, source: billing}}}
      watchdog:
        poll: {table: invoices, where: row.state == sent and expired()}
        steps:
          - transaction:
              - {update: invoices, key: input.invoice, where: row.state == sent, set: {state: resent}, as: is_overdue}
              - {if: is_overdue, then: {publish: debits, outbox: events, values: {debit_id: fresh(), invoice: input.invoice, source: watchdog}}}
  gateway:
    operations:
      send:
        subscribe: debits
        steps: {call: bank, key: input.debit_id, values: {invoice: input.invoice, source: input.source}}
runtime:
  operations:
    gateway.send: {delivery: at_least_once}
