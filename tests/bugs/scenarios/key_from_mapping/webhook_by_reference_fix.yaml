# A webhook finds a payment by the provider's reference, and waits until that is stored.
# expect pay.on_settled/idempotency: proven
# expect pay.on_settled/recoverability: proven
# expect pay.on_settled/race_freedom: proven
# expect pay.create/idempotency: proven
# expect pay.create/recoverability: proven
# expect pay.create/race_freedom: proven
topics:
  settlements: {fields: {reference: string}, identity: reference}
  paid: {fields: {payment_id: string}, identity: payment_id}
services:
  pay:
    tables:
      payments: {key: payment_id, columns: {status: [pending, paid], amount: int}, initial: absent}
      references: {key: reference, columns: {payment_id: string}, initial: absent}
    operations:
      create:
        request: {fields: {payment_id: string, reference: unique}, identity: payment_id}
        steps:
          - transaction:
              - {insert: payments, key: input.payment_id, values: {status: pending, amount: 1}, on_conflict: ignore}
              - {insert: references, key: input.reference, values: {payment_id: input.payment_id}, on_conflict: ignore}
      on_settled:
        subscribe: settlements
        steps:
          - {read: references, key: input.reference, as: entry}
          - {if: not exists(entry), then: {fail: not_yet}}
          - {read: payments, key: entry.payment_id, as: payment}
          - {if: not exists(payment), then: {fail: not_yet}}
          - transaction:
              - {update: payments, key: entry.payment_id, where: row.status == pending, set: {status: paid}, as: is_paid}
              - {if: is_paid, then: {publish: paid, outbox: events, values: {payment_id: entry.payment_id}}}
runtime:
  operations:
    pay.create: {delivery: at_least_once, routing: round_robin}
    pay.on_settled: {delivery: at_least_once, routing: round_robin}
