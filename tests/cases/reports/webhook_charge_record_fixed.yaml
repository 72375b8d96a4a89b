# A table of processed events, which is written in the same transaction.
# expect billing.record/idempotency: proven
# expect billing.record/race_freedom: proven
# expect billing.record/recoverability: proven
services:
  billing:
    tables:
      processed_events: {key: event_id, bookkeeping: true}
      charges: {key: charge_id, columns: {amount: int}}
    operations:
      record:
        request: {fields: {event_id: string, amount: int}, identity: event_id}
        steps:
          - transaction:
              - {read: processed_events, key: input.event_id, as: earlier}
              - {if: exists(earlier), then: {return: ok}}
              - {insert: charges, key: fresh(), values: {amount: input.amount}}
              - {insert: processed_events, key: input.event_id}
