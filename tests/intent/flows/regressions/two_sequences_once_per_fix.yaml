# The control for: two `sequence` fields have equal values.
# expect psp/once_per: disproven
topics:
  issued: {fields: {invoice_number: int}, identity: invoice_number}
  overdue: {fields: {invoice_number: int}, identity: invoice_number}
externals:
  psp: {idempotency: by_key, once_per: invoice_number}
services:
  billing:
    operations:
      collect: {subscribe: issued, steps: {call: psp, key: [first, input.invoice_number]}}
      dun: {subscribe: overdue, steps: {call: psp, key: [late, input.invoice_number]}}
runtime: {operations: {billing.collect: {delivery: at_least_once}, billing.dun: {delivery: at_least_once}}}
