# A poller sends a reminder before it counts it, so each crash adds one.
# expect reminder/invariants: not_proven
externals:
  sms: {idempotency: none}
flows:
  reminder: {key: invoice_id, counters: [sent], invariant: row.sent <= 3, covers: sms}
services:
  dunning:
    tables:
      invoices: {key: invoice_id, columns: {is_reminded: bool}, initial: {is_reminded: false}}
    operations:
      remind:
        poll: {table: invoices, where: not row.is_reminded}
        steps: [{call: sms, counts: {reminder.sent: input.invoice_id}}, {update: invoices, key: input.invoice_id, set: {is_reminded: true}}]
