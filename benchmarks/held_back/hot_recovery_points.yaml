# A payout in two phases, each a provider call and a guarded commit, all for one carrier's account.
# expect payouts.pay/idempotency: proven
# expect payouts.pay/recoverability: proven
# expect payouts.pay/race_freedom: proven
externals:
  bank: {idempotency: by_key, once_per: step}
  general_ledger: {idempotency: by_key, once_per: step}
services:
  payouts:
    tables:
      carriers: {key: carrier_id, columns: {sent_count: int, booked_count: int}, initial: present}
      progress: {key: request_id, columns: {stage: [started, sent, booked]}, initial: absent, bookkeeping: true}
    operations:
      pay:
        request:
          fields: {request_id: string, carrier_id: string}
          identity: request_id
        steps:
          - {insert: progress, key: input.request_id, values: {stage: started}, on_conflict: ignore}
          - {read: progress, key: input.request_id, as: point}
          - if: point.stage == started
            then:
              - {call: bank, key: input.request_id}
              - transaction:
                  - {update: progress, key: input.request_id, where: row.stage == started, set: {stage: sent}, as: is_sent}
                  - if: is_sent
                    then:
                      - {update: carriers, key: input.carrier_id, set: {sent_count: row.sent_count + 1}}
          - if: point.stage != booked
            then:
              - {call: general_ledger, key: input.request_id}
              - transaction:
                  - {update: progress, key: input.request_id, where: row.stage == sent, set: {stage: booked}, as: is_booked}
                  - if: is_booked
                    then:
                      - {update: carriers, key: input.carrier_id, set: {booked_count: row.booked_count + 1}}
runtime:
  operations:
    payouts.pay: {delivery: best_effort, routing: round_robin}
  externals:
    bank: {late_calls: excluded}
    general_ledger: {late_calls: excluded}
  services:
    payouts: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
