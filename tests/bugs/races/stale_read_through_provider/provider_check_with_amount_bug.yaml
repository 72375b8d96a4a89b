# Two requests both hear that the invoice is unpaid, and each charges its amount.
# expect psp/once_per: unknown
externals:
  erp: {idempotency: read_only, outcomes: [unpaid, paid]}
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    operations:
      collect:
        request: {fields: {request_id: string, invoice_id: string, card: string, amount: int}, identity: request_id}
        steps:
        - {call: erp, values: {invoice_id: input.invoice_id}, as: invoice}
        - {if: invoice.outcome == paid, then: {return: ok}}
        - {call: psp, key: input.request_id, values: {invoice_id: input.invoice_id, amount: input.amount}}
runtime:
  operations:
    shop.collect: {routing: round_robin}
