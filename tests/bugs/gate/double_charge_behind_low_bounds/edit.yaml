# expect exit: 3
# expected failure: Double charge behind low bounds
# The base is unknown because of its low bound. This edit makes each attempt charge under a new key. The verdict and its
# cause stay the same, and the gate passes, although the changed check proved nothing.
bounds: {retries: 0}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      invoices: {key: invoice_id, columns: {is_paid: bool}}
    operations:
      collect:
        poll: {table: invoices, where: not row.is_paid}
        steps:
          - {call: psp, key: fresh()}
          - {update: invoices, key: input.invoice_id, set: {is_paid: true}}
