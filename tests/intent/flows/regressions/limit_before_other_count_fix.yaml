# The repair of: a fourth root escalates an invoice after three reminders.
# expect dunning/invariants: proven
topics:
  reminders: {fields: {event_id: string, invoice_id: string}, identity: event_id}
  escalations: {fields: {invoice_id: string}, identity: invoice_id}
externals:
  sms: {idempotency: by_key, once_per: step}
flows:
  dunning: {key: invoice_id, counters: [sent, escalated], before: {escalated: row.sent <= 2}}
services:
  billing:
    operations:
      apply: {subscribe: reminders, steps: {call: sms, key: [reminder, input.invoice_id], counts: {dunning.sent: input.invoice_id}}}
      escalate: {subscribe: escalations, steps: {call: sms, key: [escalation, input.invoice_id], counts: {dunning.escalated: input.invoice_id}}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
