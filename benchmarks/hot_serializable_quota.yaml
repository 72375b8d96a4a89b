# Serializable transactions take slots from a quota, and store each decision before a provider call.
# expect slots.book/idempotency: proven
# expect slots.book/recoverability: proven
# expect slots.book/race_freedom: proven
# expect slots.book/invariants: proven
externals:
  terminal: {idempotency: by_key, once_per: step}
services:
  slots:
    tables:
      sailings: {key: sailing_id, columns: {free_count: int}, initial: present, invariant: [row.free_count >= 0]}
      decisions: {key: booking_id, columns: {is_granted: bool}, initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string, sailing_id: string}, identity: booking_id}
        steps:
          - isolation: serializable
            transaction:
              - {read: decisions, key: input.booking_id, as: earlier}
              - if: not exists(earlier)
                then:
                  - {read: sailings, key: input.sailing_id, as: sailing}
                  - {insert: decisions, key: input.booking_id, values: {is_granted: sailing.free_count > 0}}
                  - if: sailing.free_count > 0
                    then: {update: sailings, key: input.sailing_id, set: {free_count: sailing.free_count - 1}}
          - {read: decisions, key: input.booking_id, as: decision}
          - if: decision.is_granted
            then: {call: terminal, key: input.booking_id}
runtime:
  operations:
    slots.book: {delivery: best_effort, routing: round_robin}
  externals:
    terminal: {late_calls: excluded}
  services:
    slots: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
