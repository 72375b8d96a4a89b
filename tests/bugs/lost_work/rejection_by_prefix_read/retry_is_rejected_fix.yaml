# The retry reports that the invoice is booked, and denies no work.
# expect billing.book/recoverability: proven
services:
  billing:
    tables:
      entries: {key: [invoice_id, kind], initial: absent}
    operations:
      book:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps:
          - {read: entries, prefix: input.invoice_id, as: earlier}
          - {if: earlier.count >= 1, then: {return: already_booked}}
          - {insert: entries, key: [input.invoice_id, debit], on_conflict: ignore}
runtime:
  operations:
    billing.book: {routing: round_robin}
