# A retried webhook adds a second charge record.
# expect billing.record/idempotency: disproven
services:
  billing:
    tables:
      charges: {key: charge_id, columns: {amount: int}}
    operations:
      record:
        request: {fields: {event_id: string, amount: int}, identity: event_id}
        steps:
          - {insert: charges, key: fresh(), values: {amount: input.amount}}
