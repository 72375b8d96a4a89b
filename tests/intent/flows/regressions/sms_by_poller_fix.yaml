# The repair of: a poller sends a reminder before it counts it, so each crash adds one.
# expect reminder/invariants: proven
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
        steps: [{update: invoices, key: input.invoice_id, where: not row.is_reminded, set: {is_reminded: true}, as: is_first}, {if: is_first, then: {call: sms, counts: {reminder.sent: input.invoice_id}}}]
