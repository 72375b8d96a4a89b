# Only three redeliveries take an unguarded SMS past its limit.
# expect reminder/invariants: not_proven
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
