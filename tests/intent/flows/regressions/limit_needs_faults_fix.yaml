# The control for: only three redeliveries take an unguarded SMS past its limit.
# expect reminder/invariants: disproven
topics:
  overdue: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  sms: {idempotency: none}
flows:
  reminder:
    key: invoice_id
    counters: [sent]
    invariant: row.sent <= 3
    covers: sms
    bounds: {faults: 3}
services:
  dunning:
    operations:
      remind:
        subscribe: overdue
        steps:
          - {call: sms, bookkeeping: true, counts: {reminder.sent: input.invoice_id}}
runtime:
  operations:
    dunning.remind: {delivery: at_least_once}
