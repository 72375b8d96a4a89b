# Two requests hear that the invoice is unpaid. One pays by card, and one by bank.
# expect billing.collect/race_freedom: not_proven
externals:
  erp: {idempotency: read_only, outcomes: [unpaid, paid]}
  card: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  bank: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  billing:
    operations:
      collect:
        request: {fields: {request_id: string, invoice_id: string, by_card: bool}, identity: request_id}
        steps:
          - {call: erp, values: {invoice_id: input.invoice_id}, as: invoice}
          - if: invoice.outcome == unpaid
            then:
              if: input.by_card
              then: {call: card, key: input.invoice_id}
              else: {call: bank, key: input.invoice_id}
runtime:
  operations:
    billing.collect: {routing: round_robin}
