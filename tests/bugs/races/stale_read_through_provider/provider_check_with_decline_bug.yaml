# Two requests both hear that the invoice is unpaid and both charge. A decline concerns the card, not the invoice.
# expect billing.collect/race_freedom: not_proven
externals:
  erp:
    idempotency: read_only
    outcomes: [unpaid, paid]
  psp:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
services:
  billing:
    operations:
      collect:
        request:
          fields: {request_id: string, invoice_id: string}
          identity: [request_id]
        steps:
        - call: erp
          values: {invoice_id: input.invoice_id}
          as: invoice
        - if: invoice.outcome == unpaid
          then:
            call: psp
            key: input.request_id
            values: {invoice_id: input.invoice_id}
runtime:
  operations:
    billing.collect: {routing: round_robin}
