# The debit is applied and times out. The retry service debits again under its own key.
# expect bank/once_per: unknown
topics:
  invoices_due: {fields: {invoice: string, amount: int}, identity: invoice}
  retries: {fields: {invoice: string, amount: int}, identity: invoice}
externals:
  bank: {idempotency: by_key}
services:
  collector:
    operations:
      collect:
        subscribe: invoices_due
        steps:
          - call: bank
            key: [first, input.invoice]
            values: {amount: input.amount}
            reconciles: true
            on_timeout: {publish: retries, values: {invoice: input.invoice, amount: input.amount}}
  dunning:
    operations:
      collect_again:
        subscribe: retries
        steps: {call: bank, key: [second, input.invoice], values: {amount: input.amount, statement_text: overdue}}
runtime:
  operations:
    collector.collect: {delivery: at_least_once}
    dunning.collect_again: {delivery: at_least_once}
