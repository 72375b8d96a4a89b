# The charge that timed out is applied after its void, and the booking is rejected.
# expect freight.book/recoverability: unknown
externals:
  reserve_slot: {idempotency: by_key}
  release_slot: {idempotency: by_key}
  charge: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  void_charge: {idempotency: by_key}
services:
  freight:
    tables:
      decisions: {key: booking_id, columns: {is_aborted: bool}, initial: absent, bookkeeping: true}
    operations:
      book:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - {call: reserve_slot, key: input.booking_id, as: slot}
          - {call: charge, key: input.booking_id, on_timeout: [], reconciles: true, as: payment}
          - {insert: decisions, key: input.booking_id, values: {is_aborted: payment.outcome != ok}, on_conflict: ignore}
          - {read: decisions, key: input.booking_id, as: decision}
          - if: decision.is_aborted
            then:
              - {call: void_charge, key: input.booking_id, compensates: payment}
              - {call: release_slot, key: input.booking_id, compensates: slot}
              - {return: aborted, rejected: true}
