# Four requests compete for the last two slots of a sailing. The decision is stored with the
# reservation, and only a request that got a slot is charged.
# expect booking.reserve/idempotency: proven
# expect booking.reserve/result_replay: proven
# expect booking.reserve/recoverability: proven
# expect booking.reserve/race_freedom: proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  booking:
    tables:
      sailings: {key: sailing_id, columns: {free_slots: int}, initial: {free_slots: 2}}
      decisions:
        key: request_id
        columns: {decision: [granted, refused]}
        bookkeeping: true
        initial: absent
    operations:
      reserve:
        request:
          fields: {request_id: string, sailing_id: string}
          identity: request_id
        steps:
          - transaction:
              - insert: decisions
                key: input.request_id
                values: {decision: refused}
                on_conflict: ignore
                as: inserted
              - if: inserted
                then:
                  - update: sailings
                    key: input.sailing_id
                    where: row.free_slots > 0
                    set: {free_slots: row.free_slots - 1}
                    as: reserved
                  - if: reserved
                    then:
                      - {update: decisions, key: input.request_id, set: {decision: granted}}
          - {read: decisions, key: input.request_id, as: stored}
          - if: stored.decision == refused
            then:
              - return: sold_out
          - {call: psp, key: input.request_id, as: payment}
          - {return: ok, values: {payment_id: payment.id}}
        requires:
          idempotency: true
          result_replay: true
          recoverability: resumable
runtime:
  operations:
    booking.reserve: {delivery: best_effort, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
