# A payment whose carrier is full is requeued under its own identity. The requeued message has another
# provider key, so the customer is charged twice.
# expect billing.charge/idempotency: not_proven
# expected failure: A subscriber that republishes under the identity of its input "keeps identity", and the second message is dropped
topics:
  payments: {fields: {payment_id: string, is_retry: bool}, identity: payment_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key, outcomes: [ok, full], failed_outcomes: full}
services:
  billing:
    operations:
      charge:
        subscribe: payments
        steps:
          - {call: psp, key: [input.payment_id, input.is_retry]}
          - {call: carrier, key: [input.payment_id, input.is_retry], as: booking}
          - if: booking.outcome == full and not input.is_retry
            then: {publish: payments, values: {payment_id: input.payment_id, is_retry: true}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
