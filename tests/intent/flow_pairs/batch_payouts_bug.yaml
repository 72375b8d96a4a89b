# Payout batches list invoices; an invoice can be in two batches, and the bug keys by batch.
# expect bank/once_per: disproven
topics:
  batches: {fields: {batch_id: string, invoices: {list_of: string}}, identity: batch_id}
externals:
  bank: {idempotency: by_key, once_per: invoice_id}
services:
  payouts:
    operations:
      pay:
        subscribe: batches
        steps:
          - for_each: input.invoices
            as: invoice
            steps: [{call: bank, key: [input.batch_id, invoice], values: {invoice_id: invoice}}]
runtime:
  operations:
    payouts.pay: {delivery: at_least_once}
